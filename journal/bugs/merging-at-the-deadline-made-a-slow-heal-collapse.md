# Merging every backlog at its deadline made a very slow heal collapse

**How it showed.** After [the fix for claimed backlogs](a-claimed-backlog-keeps-bans-unmerged.md), `roomstate-lab scale --residents 100 --newcomers 300 --duration 400 --conflicts 250000` made 252 large merges where it had made 27.
Joins failed, and the run ended before every resident had every event.

**Cause.** That backlog takes 45 seconds. Gossip is unreliable meanwhile, so some thirty residents each merged a part of their own at the deadline. Working those out kept the backlog from ending before the next deadline, and so on.

**Fix.** A resident amid such a backlog can merge a part, make events that lack an overdue ban, or make none. It now makes none. No merge is due while a backlog brings more than 20 restrictions and 256 events a second,
and from the 29th second events and templates get 429. A claim alone does not count. Restrictions never wait, so whoever keeps up such a backlog can be demoted or banned.

Other ways were tried first, with `--newcomers 150 --duration 200`:

| | Large merges | Joins fail |
|---|---|---|
| Before either fix, with bans unmerged for 45 s | 36 | no |
| Merge at the deadline | 245 | yes |
| And look for another resident's merge before every event and template | 268 | yes |
| And merge only what came 5 or 9 seconds ago, which others should hold too | 420, 476 | yes |
| The same with 5 seconds, and feeds ask for no merge | 90 | yes |
| **Wait** | 28 | no |

**Test.** `a_large_room_does_not_merge_half_of_a_slow_backlog_with_bans` and `what_does_not_wait_for_a_slow_backlog_descends_from_its_bans_all_the_same` in `crates/protocol/src/parents/tests.rs`.

**Cost.** Availability, in a heal that takes a resident more than 29 seconds: its users wait for the end, for 90 seconds at most, and its members are stale. In the first run above there are now 37 large merges and no join fails,
but a join's p99 is 10.8 s where it was 7.6 s before either fix. A hostile moderator who sends 256 events a second can [bring that wait about again and again](a-moderator-s-backlog-stops-messages.md), until it is demoted or banned.
A backlog that is slower than that, or has few restrictions, is still merged in parts. The storm has not been run on separate machines with this change.
