# Checking a `checkpoint` certificate could cost more than resolving the whole room

**How it showed.** In a room of 22,206 events, `roomstate prove` made a certificate from 20,000 events back. Checking it took 2.4 s, and
resolving the room 1.6 s.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A step is checked with hashing, and costs about twice what it costs to resolve. `prove` had no budget, and a server's took no
account of the room's size.

**Fix.** Both refuse a checkpoint that is more than a tenth of the room's events back, with merges counted by their conflicts, and point to
`history`. 500 steps are always allowed.

**Test.** `costly::no_checkpoint_serves_from_so_far_back_that_resolving_the_room_would_be_cheaper`.

**Cost.** In a room of fewer than 50,000 events, a `since` gets 422 sooner than before.
