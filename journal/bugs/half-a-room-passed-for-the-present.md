# After a restart, a replica called half a room the current state

**How it showed.** A replica was restarted, or refilled, while it was fetching a room. It then gave one entry as the current state, with `caught_up: true`, and would have witnessed it. Two new replicas whose source died did the same without a restart.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only a server's own join recorded that a room's history had yet to come. After a start, a room was content with a replica that had no more than itself.

**Fix.** `server.db` lists the rooms that have never been whole there. Such a room serves only once it has all that a server has at which it is whole. A copy from a whole server counts only once its holder is whole too, so that a lost disk never leaves a room whole nowhere.

**Test.** `catching_up::half_a_room_is_never_the_present_however_many_replicas_agree_on_it` and `a_copy_counts_only_once_the_room_is_whole_at_its_holder`.

**Cost.** A new table, and new fields between replicas. A room's first acknowledgement waits for a pull by its replica.
