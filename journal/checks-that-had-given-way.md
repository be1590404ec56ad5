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

## Those that hid a known bug

These eight were judged after their bugs had been worked on, again by somebody who wrote none of the changes.

| Commit | What gave way | Verdict |
|---|---|---|
| `b4dc2823` | A true join in a partition had to be `lost`, where it once could not be withdrawn | **The old check was wrong** about the label. The member sees the same if liars invented the parents and vanished, and then the join must not stand. The harm was the 403, which `partition-does-not-make-a-true-join-lost` forbids |
| `aee0e733` | The test of a member that hides a stored message went with its fix | **Restored** with the new fix. It may wait for the witnesses. `member-never-shows-a-restriction-beside-a-message-that-evades-it` allows no wait |
| | The promise check forgot shown bans at each lost disk | **Restored.** It keeps those that every resident had, which a server must have again before it answers. The 113th planted fault shows it. `mixed` never forgot them |
| `f7cd3305` | Tests that a moderator's refusal behind a gap stops sends | **Restored** in `matrix_servers`, after the 30 seconds of [rule 13](../docs/protocol/caught-up.md#when-a-resident-makes-no-event). **It hid a bug:** the refusal had no end if that moderator's server had itself left |
| | Five tests no longer had a lost join withdrawn | **The old checks were wrong.** They had one server's refusal withdraw a join, which a liar can do to a sound one. They now require `refused_by`, and `caught_up: false` |
| `0af7feb9` | Newcomers that have lost together only had to name who refuses them | **Restored** as the stated limit `newcomers-that-have-lost-together-do-not-claim-to-be-caught-up`. It also takes `caught_up: false` for an answer, and fails |
| `0af7feb9` | An ended invite could stay listed | **Restored** as the stated limit `ban-ends-an-invite-whose-server-is-down`, which fails |
| `783b73b5` | The promise check's operator approves keys and accepts losses | **Restored** as two scenarios without an operator, which fail: `vanished-newcomer-stops-no-resident` and `vanished-resident-holds-up-no-restore`. The check keeps both repairs and counts them, since it would otherwise fail in every run and show nothing else |
| `6153757f`, `0af7feb9`, `9767f872` | Six failing scenarios became stated limits | Three now must hold. `residents-converge-after-merges-from-many-addresses` is **an open bug again**, as the README says. In the other two a liar makes `caught_up` false, which claims nothing |
| `27824fe3`, `94115344` | The storm excuses a false join whose sender and notary lie, and does not time messages on default settings | **Nothing to restore.** Both came with the newcomers that they apply to. Only `--lone-notary lies` makes a notary lie, and then no other exists. That join must still be withdrawn, and those messages must still reach every timeline |

## Scenarios that failed by chance

| Scenario | Cause | Now |
|---|---|---|
| `slow-leave-voids-no-acknowledged-redaction`, once | The mock policy server looked for `spam` in the whole request. Some 350 random characters spell that once in about 50,000 requests. By reading, nothing else gives that refusal | Both mocks read only the event's words. Two more checks sought three or four letters among random bytes |
| `module-shows-the-same-after-an-outage-of-the-witnesses`, 5 of 7 runs at a load of over 140 | The proxy closed each connection without saying so. Synapse sent its next request into it, and without the module it then gives up fetching the members for good | The mocks say `Connection: close`. 10 of 10 runs held at the same load |
| The same, once | A stock Synapse drops a join whose key it cannot get. The comparison had been patched for that | It gets the keys beforehand, and the comparison is exact again |
