# A signing key on a volume that was not mounted was replaced without a word

**How it showed.** The key's folder was empty at a start. The server made a new key there and retired the old one, whose requests other servers then refuse.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A missing key file always meant that one was to be made.

**Fix.** If the data folder has run with a key, and neither the key's file outside it nor the `.succession` file beside that is there, the server does not start. The error says how to make a new key.

**Test.** `damage::a_key_on_a_volume_that_is_not_mounted_stops_the_start`.

**Cost.** Pointing `signing_key` at a new file no longer makes a new key by itself.
