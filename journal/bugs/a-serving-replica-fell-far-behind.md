# A replica that serves takes in a large backlog too slowly to converge

**How it showed.** In `roomstate-lab faults` on the full room with seed 1, a resident had caught up after its last restart, and then fell behind while 1.8
million events were posted. It pulled 400 to 1,600 events a second, on a machine with cores to spare, and still lacked about half a million when the run ended.
A replica that was not serving pulled about 3,000 a second. Nothing was lost or wrong.

**Found by.** `roomstate-lab faults`.

**Cause.** Since `45c1585`, a serving room asks after each commit whether its leaves and bans have put a server out, for the note that a server without replicas keeps.
Servers with replicas asked too, and dropped the answer. Each of up to 16 questions searched all unmerged events for that server's joins, and the first also replayed all unmerged restrictions.

Amid a backlog the chosen parents stay behind once one job has resolved over 1,024 events, as when a pull wakes copies that had been waiting. From then on the whole backlog is
unmerged, so each commit took longer than the last. In a profile, 82% of the server's time went into such questions, and 8% into the pull.

**Fix.** A server with replicas does not ask [amid a backlog](a-server-with-replicas-noted-no-ban.md). And a server's unmerged joins are kept in a list, as its leaves were, so that no question searches the log.

A serving room still replays its unmerged restrictions about twice a second, which took a quarter of its time with a million events unmerged. Without replicas it does so after each commit that has a ban.

**Test.** `with_replicas_no_commit_asks_who_has_gone` and `no_commit_searches_the_whole_backlog_for_a_server_s_joins` in `present/leaves.rs`, which count the events that are looked at.
A smaller run (`results/fixes.md` at `2b2e0e85`) failed before, and passed afterwards.

**Cost.** Four bytes of memory for each membership event since the room was loaded.
