# Merging every backlog at its deadline made a very slow heal collapse

**How it showed.** After [the fix for claimed backlogs](a-claimed-backlog-keeps-bans-unmerged.md), `roomstate-lab scale --residents 100 --newcomers 300 --duration 400 --conflicts 250000` made 252 large merges where it had made 27.
Joins failed, and the run ended before every resident had every event.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** That backlog takes 45 seconds. Gossip is unreliable meanwhile, so some thirty residents each merged a part of their own at the deadline. Working those out kept the backlog from ending before the next deadline, and so on.

**Fix.** A resident amid such a backlog can merge a part, make events that lack an overdue ban, or make none. No merge is due while a backlog brings more than 20 restrictions and 256 events a second. A claim alone does not count.
At first, events and templates then got 429 from the 29th second. That [let a hostile server stop the room](a-moderator-s-backlog-stops-messages.md), so now they stay on our side and lack the ban.

Other ways were tried first, with `--newcomers 150 --duration 200`:

| | Large merges | Joins fail |
|---|---|---|
| Before either fix, with bans unmerged for 45 s | 36 | no |
| Merge at the deadline | 245 | yes |
| And look for another resident's merge before every event and template | 268 | yes |
| And merge only what came 5 or 9 seconds ago, which others should hold too | 420, 476 | yes |
| The same with 5 seconds, and feeds ask for no merge | 90 | yes |
| Wait | 28 | no |

**Test.** `a_large_room_does_not_merge_half_of_a_slow_backlog_with_bans` and `all_parents_stay_on_our_side_amid_a_slow_backlog_and_have_its_bans_once_it_ends` in `crates/protocol/src/parents/tests.rs`.

**Cost.** In a heal that takes a resident more than 29 seconds, its events [lack the other side's bans](a-slow-backlog-keeps-bans-unmerged.md) and its members are stale. In the first run above there are 27 large merges again, and no join fails.
A backlog that is slower than that, or has few restrictions, is still merged in parts. The storm has not been run on separate machines with this change.
