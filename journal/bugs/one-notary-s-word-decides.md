# One of a room's notaries alone could mislead a member

**How it showed.** A notary that dropped an event had it acknowledged all the same. One that lied about ancestry had a page show a message that evades a ban. One that listed a false transaction got a send answered
with another event. And a join was verified on the first notary's statement, also if the sender had appointed that notary, or another was about to contradict it.

**Found by.** The documents listed it.

**Cause.** A member on the room's notaries has a threshold of one, so that it keeps working on either side of a partition.

**Fix.** Notaries that go back to one key of the create event are a family, and none counts for a sender or a feeder of its own family.
An acknowledgement needs a second server, which may be any resident: a member that is fed always has one. A join needs a second family, unless all others say that they are not in the room, and checks the history without one. Each question waits for a second family, and goes on without it only if that
is silent or down. That includes the lists of bans to renew and of events for the policy server. One notary that calls an event invalid drops no acknowledged one.
The create event's notaries come before all appointees among the 16 that are asked. Notaries that differ lead to the history. A listed transaction's event must be the member's own, and bear that transaction.

**Test.** `join::tests::notaries` and `keys::families` in `protocol`, and the `refused join` of `simulate --notaries`. The scenarios `one-notary-s-word-verifies-no-join-while-the-others-are-silent`, `one-notary-s-word-does-not-acknowledge-an-event`,
`one-notary-cannot-have-an-acknowledged-message-dropped`, `one-notary-cannot-hide-a-ban-from-its-renewal`,
`one-notary-cannot-tell-a-member-that-a-banned-user-s-message-is-an-old-one` and `one-notary-cannot-pass-another-event-off-as-a-retry-s`. None covers the policy server's lists, or the order of the 16.

**Cost.** A round trip for each send and each question. With only one of several families in reach, a join takes as long as the history, and 15 seconds more if the others drop packets. Such a member had no notary to spare, and fetched the history anyway. A member that reaches nothing but one notary acknowledges nothing, where it
used to for 30 seconds. One lying notary can make a member's pages fail until it has recomputed the room.

**What failed.** At first a join went on after three seconds without the second notary, and at once if that was down or lacked the join's parents. Liars can bring all of that about. Our reason was that a notary can forge the history too.
But a forged history has a true state, on which every server with those events agrees, and a false statement has none. Two simulations demanded such a join. The one with liars now demands its refusal, and has two lying notaries where it needs a false join. In the one with partitions, the contact is a third notary.

A model that tested the fix found three faults in it:

- A reply without a time counted as absence, but a notary gives that for any parents from before its last start: `old-template-verifies-no-join-on-one-notary`. So a second notary that has left the room now costs the history too.
- So did a proxy's 404: `proxy-s-404-verifies-no-join-on-one-notary`.
- The lists of bans were merged in the order of their names, so a liar's million came first: `second-notary-s-long-list-stops-no-renewal`. Now the shortest list does. The liar's names are still looked up after it, and before any bans on heads that the demotion lacks.

A threshold of two for the feed was reasoned through, and not built. It would end all sends on each side of a partition that parts the notaries.

**What no fix can do.** Two keys in the create event may have one operator, and a room may have only one notary.
