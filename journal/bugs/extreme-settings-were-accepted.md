# Some settings were accepted, and then the server panicked or never worked

**How it showed.** With `limits.connections=0` it never answered, with `limits.room_queue=0` a new room got 429, and with 2^63 - 1 threads
it panicked.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only one number had a range.

**Fix.** Numbers have ranges, and one outside its range is refused at the start.

**Test.** `a_number_with_which_no_server_works_is_refused` in `node/src/settings.rs`.

**Cost.** Such settings no longer start.
