# Checks that had given way

A review of the history since `3609784e` listed checks that were loosened or deleted after a failure. Somebody who wrote none of those changes judged the
ones that hid no known bug with a fix left to try. The question was the same for each: did the old check ask for something that is promised, on any machine?

## Restored

| Commit | What gave way | Now |
|---|---|---|
| `d724e6c0`, `5a177289`, `39f2518e` | The operator, and no longer the attacker, brings the far parent of abandoned merges. A twin with the attacker was deleted without a word | **It hid a bug.** The twin failed in 10 of 10 runs. Since `d21dcfb3` an event that needs a turn marks its deliverer as present, and the far parent is such an event. So the merges are worked out, by reading for 8 seconds after each such event. It is an open bug in `tools/known-issues/abandoned_merges.py`. A `should_panic` test would depend on speed, since a slow machine passes the 8 seconds. The sleep stays: that timer defines "gone" |
| `1d41b478` | A member's client no longer had to get its own message | It must get it exactly once: in `/sync`, or behind `prev_batch` if that says `limited`. The first form ruled out `limited`, which a member says after a gap |
| `588cf112` | A count of visited events lost its lower bound, when the code that asked after each commit was deleted | The test itself asks after each commit, and has both bounds again |
| `63cb48b4` | `both_sides_of_a_partition…` imported its room in parts | One request again, since waits for a core no longer count. The next wait copies the same events to three servers under the same limit. The whole test took 42, 51 and 58 s at a load of over 40 on 32 cores |
| `0af7feb9` | A machine that is put back could lack a ban, if it said that it had heard nobody | The old scenario runs beside the new one, as a stated limit, and fails. The rule that it states is right, although every byte is as after a plain restart |

## The old check was wrong

| Commit | Why |
|---|---|
| `d54d38ee`, `f13052e7` | `bring_back` asks for the present of every room as soon as `/health` answers, half the time on a server that is cut off. That server must refuse until it has heard its replicas. So the share of answered calls fell with the number of rooms, for a correct server too. Those calls still count in the share of time, and the clients' calls count for all rooms. Neither form would notice a few slow rooms. For those, the promise check has `--rooms 70 --quiet 40`, which CI does not run |
| `78fa7baf` | A notary's forgery and our own event under a lost key look the same. The old test wanted a new event for the first, so the second was doubled, against the promise on transaction IDs. 409 acknowledges no forgery, and the test shows that another ID works |
| `b7b18967` | The 90 s only find a hang. Time in the kernel's run queue says nothing about the server. A blocked thread collects none, and a spinning one still fails after 8 minutes |
| `08a2e197` | SECURITY.md counts the 30 s from when a server holds a ban. The old test started its clock on one resident, asked about the other's template, and timed its own copy of 27,000 events in between. The new one times both residents |
| `f56a63bf`, `a746f537`, `1ff71729` | A join [signs a second event](../docs/protocol/joining.md) if the first has got nowhere in 300 ms, and two are promised. "Exactly one" held only on a fast machine. A restart must still add no further event |
| `0e81e96b` | The bound was one round a second. The same commit made each message start a round, on purpose. Three messages and two witnesses are the six further questions |
| `d21dcfb3` | The merge budget refills with time. Merges that came one by one, each awaited, overran it only on a fast machine. The test still requires that none of eight is built on |

One doubt remains. The log of the run that refused `both_sides_of_a_partition…` was cut, so its cause is known only from reading.
