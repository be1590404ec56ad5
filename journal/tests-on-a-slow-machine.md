# Tests on a slow machine

`.ci/run` passed in 18 minutes at `806621a6`, and failed on a later run of the same commit that took 45. There the `serve` tests took
1,497 s and not 360, and seven tests failed. Two of them had failed before on a busy machine, and had been put down to the load. That was the mistake:
each assumed which of two things is faster.

| Test | What it assumed | Change |
|---|---|---|
| The module's `test_the_proven_state_is_taken_from_any_witness` | A contact answers within the 0.2 s to which all tests had cut the module's patience. We had wrongly suspected the real 30 s | Only tests with a silent server cut it |
| `thousands_of_invented_ancestors…` | A transaction that gets 200 was taken whole. A busy room puts events off, and says so for each | The set-up reads the answer |
| `both_sides_of_a_partition…` | One request imports the whole room, and low-priority threads copy it, within the 90 s that are meant to find a hang | It is imported in parts, and the wait for a core does not count |

The causes of the last two were found by reading, since the log of that run was cut. The other four tests pinned timers of the server itself.

`806621a6` also ran `cargo test` beside five other lanes. That saved about six minutes on an idle machine. It now runs alone again, as at `3609784e`.

A later run failed `accepting_a_loss_ends_the_wait_even_for_the_only_replica`, which then passed 96 of 96 runs alone. Its log showed a race in the server: the loss was accepted while the
room was still being read, and that reading recorded it a second time. `accept-loss` now waits for such a room to be read.

The next run failed `a_member_erases_a_target_that_comes_after_its_redaction` in its set-up, which waited for a fixed number of events. Its join had taken 316 ms,
and so had probably left a second event. The set-up now waits until the witnesses have as many events as the host.

## Finding the rare failures before CI does

Five whole runs in a row had each lost another test. Running the suite again finds such failures too slowly, and load finds few of them: the `serve` tests
use 2,100 s of processor time in 11,800 s of waiting. So a preloaded library made the servers sleep at random in `fsync`, in sends, after wake-ups and when they read the clock.

| Pauses | Tests run | New failures |
|---|---|---|
| The same in every process, up to 100 ms | 979 | 3 |
| The same, up to 300 ms | 977 | 0 |
| In some processes only, also after wake-ups, up to 200 ms | 977 | 2 |
| The same, up to 500 ms, and one `fsync` in 400 up to 2.5 s | 981 | 9 |

Uneven pauses found most. The library is not kept, since its harshest settings also exceed limits that are meant to hold.

**In the server**

| Symptom | Cause |
|---|---|
| A room stood still for 12 minutes | Its committer was started on a test's runtime, which was shutting down and dropped it. A test of that hung in 4 of 4 runs, with no thread of the room alive. Rooms now use their own runtime. Reading the committer showed no deadlock and no lost wake-up |
| A replica stayed behind for good, in 7 of 60 runs. Now in none of 60 | It had taken over another's loss from that one's request. It then examined that one's answer, and noted it as having come after the loss |
| A gossip link stayed mute, in 1 of 40 runs. Now in none of 160 | It had opened while an earlier one was still closing, so gossipsub named no topic on it |
| An accepted loss came back | The earlier fix waited for a load, but a room counts as loaded during its repair |
| An event for a room that had been unreadable took minutes | Each of 4,096 senders' notes had a commit of its own |
| A write just after a replica's start got 429 | The ticket changes twice then, and the copy was repeated once |

**In the tests**

| Assumption | Change |
|---|---|
| A closed port is free at once | A child that another thread is starting shares the socket until it runs. The probe no longer listens, and played servers get ports that no other test has had |
| 90 s are enough on any machine | The time in which a test's server waits for a core does not count, up to 8 minutes. A test that takes 20 minutes ends the run with its name |
| A few events resolve in one job | A job ends after 10 ms. One test delivers them so that the last wakes the others |
| The last commits are in the write-ahead log | A slow server makes more commits, and the log begins again. We had wrongly suspected a redaction |
| 200 joins take under 30 s, after which chosen heads settle | They are saved at once. We had wrongly suspected the 500 ms for which a head is dealt to a template |
| One sign proves another: no loaded room means a closed file, a refusal means a denial, a held event is an acknowledged one | Each test waits for the condition that it needs |
| 5,000 events are left waiting within the ten minutes after which unacknowledged ones expire | The set-up reads the count once for each transaction, and no longer asks about each event. On one core beside 60 busy loops, the test had failed after 792 s with 3,912 waiting, and now passed in 128 s. We had wrongly suspected the restart |
| A join signs one event, and uses no kept signature | A slow one may do either |

**Faults that were hidden.** For a while (`f4067797`) the set-ups of their tests avoided them. The set-ups were restored, and the faults [fixed later](one-judge-of-redactions.md).

- In 3 of 65 runs of `a_restarted_resident_builds_on_the_same_merges…` one replica did not build on the other's event. That one had built on 44 or 45 hostile merges, and not on 8. By reading, an origin that it has not met
  has one account for events that a replica brings, and another for those that have waited, so the children paid for the merges. With the origin met first, 80 of 80 runs passed.
- In 1 of 160 runs a member whose user had left said `resolved_away`, and not `left`. The room then had two heads, probably the leave and a slow join's second event.
- In 5 of 120 runs a member showed a message whose sender's join had lost to a closed room. It had refused one update, and so fetched that update's events as a gap, in which a sender without any membership is not hidden.

## A test whose last step has a slow way

`exhausting::fetched_merges_whose_far_parent_comes_last_go_on_only_while_somebody_has_them` ran out of patience once, under a load of 100 on 32 cores. It then passed 36 runs of 36.
Its server usually fetches the 2,200 merges by `backfill`, and the last step takes 22 s. Now and then it finds out that the attacker answers as a resident, and pulls them. With that forced, the step took
53 to 59 s in three runs at a load of 80, and each ended.
We had blamed the pull, but the time went into the test's own question. It asked about the last event a hundred times a second. The answer names the missing ancestors, and is cached only until one of them comes,
so the room read all that still waited between any two merges. The test now waits, within the same limit, until nothing waits, and only then asks.
Ten copies at once took 9 to 12 s for that step, where three had taken 41 s, both at a load of 30 to 40. A client that polls like that still slows such a room.

## A ratio with too little room

`crowds::large_bans_do_not_multiply_the_work_before_the_ban_of_their_sender` allows large bans four times the processor time of small ones, and failed once in 20 runs. Eight copies at once gave 2.2 to 3.5.
Each reading of a stored ban went over its 6,000 fields three times, only to find that it is small enough to hand out. That now takes a search for two names. Twenty runs, ten at once, gave 1.29 to 1.42. The test is unchanged.

## Two pauses in scenarios

- `restored-room-outlasts-the-upgrade` needs a replica that has heard of no disk later than the backup's, and trusted a pause of 4 s. It now compares the replica's record before the backup and after its stop, and tries another room if they differ.
- `vanished-ban-pins-no-member-whose-first-copy-has-failed` gave the member 20 s. Its third try comes after about 11 s, and its fourth after 20. Letting the holders stay for up to 90 s was tried and undone, since a slower retry would then pass.
