# Keys that have expired, or that we have lost

## Events under an expired key

**The problem.** We showed an event under a key that had been retired a month before its timestamp. Synapse drops it, as the specification says.
But servers learn of a retirement at different times, or never. If that decided whether an event counts, two servers with the same events would differ for good.

| Option | |
|---|---|
| Let the signature fail, as Synapse does | A server could retire its key backwards, and split those that have built on its events from those that come later |
| Store the event, and hide it from timelines | Witnesses must agree on what is shown, and would not |
| **Drop it when it is pushed, and take it when it is fetched** | Chosen. That is how an event that fails against its own `auth_events` is treated already |

The first two were reasoned about, and not built. A fetched event is one that something cites, or that another resident has, so all end with the same events in any order.
The price is that a thief of an old key gets an event in by citing it from any server in the room.

A document that has merely run out proves nothing, since we may not have asked for its successor. So a key has expired only if it is listed as retired, or if a later document leaves it out.

The specification also caps `valid_until_ts` at seven days from now. We apply that to requests, and count from when the server last gave the document. That time is not stored, so a restart
gives seven more days.

## Many changes of key

A server's 33rd document was refused. The count was there to bound memory, and the keys that one signature is checked against. Those now have a bound each: the bytes that 32 documents could have, and 32 keys under one ID.
Each document lists all earlier keys, so the test's 100 changes nearly use that up. Dropping a document whose keys are all in a later one would lift the bound, but the later one may give them an earlier expiry.

## A retry whose event is under a key that we have lost

Such an event has the very bytes of a notary's forgery. Acknowledging it lets a notary have a ban answered with 200 and never made. Ignoring it doubles an honest message.
We had [tried a refusal and undone it](bugs/a-retry-doubled-after-a-lost-signing-key.md), because a notary could then use up an ID. It is back, as a 409 that names the event: that asserts nothing false, a new ID gets through,
and a hostile notary can forge any event of its room anyway.

## The retry of a harmless event

Under faults, three messages and two joins were refused because they "would undo later changes", four of them in rooms with nothing but messages and joins. The check said yes without looking whenever the merge was costly or the difference large.
It also took the parents and the state from two different moments, so that a join in between looked lost. It now resolves both states from one set of parents. Only the costly case has a test; the race was found by reading.
