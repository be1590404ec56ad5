# A room's notaries as default witnesses

**The problem.** Only a server whose operator had named witnesses in that very room got the fast join. Any other checked the whole history, and fetched it
a second time before its user could talk.

**The decision.** A notary can forge any history of its room, so believing its statement trusts nobody new. [The rules](../docs/protocol/joining.md#the-rooms-notaries-as-witnesses) follow from that.

## Measured

`tools/time-default-join`, release builds of 3faad224 and 1eb70656 in turn, three runs each, on loopback. Times are in seconds.
The host took processor time away in the first and third new runs, and in the third old one.

| | Old | New |
|---|---|---|
| 1,000 members, on `history` in both: first message | 0.14, 0.15, 0.18 | 0.19, 0.17, 0.33 |
| 25,000 members: verified | 0.28, 0.29, 0.24 | 0.043, 0.020, 0.051 |
| … first message | 1.41, 1.61, 1.29 | 0.060, 0.029, 0.084 |
| … resident | 1.4, 1.6, 1.3 | 1.9, 1.2, 2.0 |
| … no message gets through, if the only notary is killed as the join is verified | 1.0, 1.1, 0.9 | **4.6, 4.5, 4.5** |

A room of 200,000 members was not filled within the runs' time limit. With 100,000, in one run each on an overloaded machine, the first message took 23.8 s and 0.047 s,
and the silence without the notary 25.8 s and 28.3 s.

In the simulation, a member that has stayed one is silent for up to 38 seconds after all notaries die.
In 120 seeds at caf27bb3, no join through honest contacts was wrong, and all 65 false joins and 15 joins on withheld events were withdrawn within five minutes.

## Options

These were reasoned, and not built.

- **The link's servers as witnesses or referees.** A link's author chooses them. And a server that hides a parent looks like one that pretends to lack it, so one liar either wins or forces the history on everybody.
- **Notaries with all the powers of an operator's witnesses.** A lying notary would overrule an honest contact, and name an accomplice as the sender. So a contact must have signed the same statement.
- **Notaries by name.** Whoever buys a dead notary's domain would be a witness.
- **Rooms before version 12.** The create event's signature ties it to the room's ID only as long as the creator's domain lasts.
- **Resting feeds.** A witness keeps one list of quiet rooms for each member, and that list has one policy. These rooms are large and few, so they keep their feeds.

## Wrong guesses

The first version (6d2c029a) passed its simulation. Tests on real servers then showed these:

- **That two named notaries are two notaries.** One is often a key server outside the room, or dead. Now two must sign the member's heads.
- **That a notary which can sign the join's parents is in the room.** A banned one could, and got the first message. Now its statement needs a time.
- **That any refusal means that the operator's witness lacks the room.** A 403 turned a join to the notaries. Now only `M_NOT_FOUND` does.
- **That an objection and 40 seconds without history mean a lost join.** On 96 machines, that withdrew 39 of about 95 true joins: after the heal honest servers lacked old heads, and refused readers of history.
  Now a lack must last two minutes, the history must stall for two more, and the objector must refuse the join itself.
- **That one check of the join is enough.** Liars could agree first, and tell the truth about all later heads. Now each server is asked about the join until it agrees.
- **That the check has to wait two minutes.** Only "I lack those" needs that time. Another statement counts at once.

## When a join is lost

A member whose contact and notary are beyond a partition sees just what one sees whose contact and notary have invented the join's parents and vanished.
In both, nobody feeds it, and an honest server lacks the parents. No rule can withdraw only the second join.

| Whose lack of the parents withdraws the join | Result |
|---|---|
| Any objector's (until 2b2e0e85) | A true join was `lost` after four minutes with the wrong notary |
| Nobody's (reasoned) | A false join outlasts an honest server in its link |
| A contact's (reasoned) | Liars who go on feeding, and withhold the history, outlast an honest notary |
| **A contact's, and anybody's once the member has been fed for two minutes without history** | Chosen |

So without an honest contact, a join whose liars have vanished now stays `verified`, read-only and contested. Repeating it through the objector ends that.
The lack is read from a question for a statement, since the join itself is refused earlier if no notary is left to sign its key.

`simulate --notaries --notary-partitions` plays eight such stories. Of the seven that were run against 2b2e0e85, six failed. They also showed these wrong guesses:

- **That a notary which signs for an event will pass it on.** One that was banned beyond a partition had acknowledged a message, which had reached nobody a minute later. Now the notaries get it in turn until the feed brings it.
- **That a member's heads are as young as the question about them.** After a restart they were minutes old, so an honest server seemed to say that a ban had been withheld.
