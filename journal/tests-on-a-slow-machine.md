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
