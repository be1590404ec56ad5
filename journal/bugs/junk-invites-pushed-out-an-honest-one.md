# A stranger's junk invites pushed out an honest one

**How it showed.** Seventeen names on one address invited made-up users to made-up rooms. An invite that we had signed was then gone from `GET /invites`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A full table forgot its oldest entry, and shares went by server name alone.

**Fix.** No invite is forgotten. An address has a share too, the shares shrink as the table fills, and whoever is past theirs gets 429.

**Test.** `refilling::a_flood_of_invites_is_refused_and_pushes_out_none`.

**Cost.** The table may hold 8,192 invites where it held 4,096. An attacker with a thousand addresses can fill it, and new invites are then refused until some are declined.
