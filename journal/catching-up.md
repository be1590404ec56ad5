# When a server has caught up

[The rule](../docs/protocol/federation.md#catching-up) replaced one in which a majority of the replicas, or a timer, ended a start.
This page says why nothing less will do, and what no rule can do.

## Why every replica

Of three replicas, one that is down must stop either writes or restarts. A may have left a copy on C while B was cut off, and then
gone back to a snapshot. With C silent, A and B see just what they would if A had merely been off. So either a write needs
both others, or a start does. We let the start wait, since the operator is at hand then, and one command ends it.

Hearing each once is not enough either. A asks B, which has just lost its disk. B refills from C, and C then loses its own. A asks C.
Both have answered, and A lacks the event. So A starts over whenever a replica names a run that is new to it.

Lists must be equal, because a server waits only for those on its own list, and so would miss a copy that another had placed elsewhere.

## The price

While one replica is down the others write on, but none that restarts serves. In 200 seeds of the simulation, refused calls rose from about 15% to 19%.
At first they rose to 24%, and too many seeds showed nothing: a start took twelve round trips in a row, and one lost request cost its whole timeout.
It now takes three, since the runs are learnt first and the rest is fetched side by side, and an unanswered request is repeated.

## After a known loss

Whom should a server without replicas or witnesses wait for, once it knows that it has lost something? Its old state names B and X.
In one run it had banned X, which hides that, and B has the ban and is paused. In the other nobody was banned, X is honest, and B has joined and vanished for good.
Until B speaks, the folder has the same bytes and gets the same messages in both. In the second it must go on and show X its new events within some time, or any server could stop
its recovery by joining and vanishing. So it does that in the first too, if B pauses for longer. Asking for two answers or a majority does not help, since a hostile server can have any number of names.

Only knowledge from after the backup can tell the runs apart. So [the removals of servers are noted outside the folder](bugs/a-banned-server-outwaited-the-honest-ones.md).

## What stays impossible

- **A whole machine without replicas, and without witnesses in the room, is put back**, and every honest server that its old state names is silent for 10 seconds, or there is none.
  Its disk has the same bytes, and it gets the same messages, as at a restart among vanished strangers. Whatever waited in the first case would wait
  in the second, and then any server could stop our restarts by joining and vanishing.
- **A backup is restored without its notes**, on a server without replicas or witnesses, and only a server that hides its own ban answers for 10 seconds. Those are the two runs above.
- **A snapshot is resumed with its memory.** Nothing starts, so nothing asks.
- **More disks are lost at once than `copies`**, or the operator gives up the only copy.
- **A key that nobody trusted has.** In a room without notaries, B gets an event of X from its neighbour A, and X gives B no key for it, or another one.
  Either X showed A another key, or A forged the event. B has the same bytes from both in the two cases, and can ask only X and those whom it trusts.
  If B takes the event, any neighbour can forge any server's events. If it does not, X can split the room. So B asks its notaries, replicas and witnesses,
  and otherwise waits, says so, and names the command that approves the key.
- **A removal that only the removed server's own events undo.** Its concurrent event has the same bytes as one that it backdates after the ban.
- **A mirror is refused by a server of the room, and nobody gives it what that server builds on.** Either that server is honest, and holds a ban that the mirror's sources lack or hide.
  Or it is hostile, has joined through its own other name, and holds nothing new. The mirror has the same events and gets the same refusal in both, and an honest server may show it no more than IDs, which anybody can invent.
  If it says that it has caught up, it witnesses a state without the ban. So it says that it has not. A user in the room cures that, and `roomstate accept-loss` dismisses the server.
- **Whoever has our present key** can make an event that we take for one that we have lost. With a new key, our old events prove no loss.

## An attempt to refute that list

Somebody who had written none of it looked for a way around each case. None was found for a whole case, but two arguments prove less than they say.

**A key that nobody trusted has** also covers an honest X that joins through A while B is cut off, and then vanishes
([the scenario](../tools/known-issues/attacks.py)). Compare a run in which X is alive, only B cannot reach it, and A has forged its events. B has the same bytes in both.

| What B or A might do | Why it fails |
|---|---|
| B takes A's word, at once or after a while, or only for users without power | In the second run B has accepted a forgery, and a reported state never changes. Every server that reaches X rejects it, so B is split from those instead |
| B rejects the event until the key comes, or leaves it out | The same events then have other states at A and at B, and B's change when the key comes |
| A builds on no join until every resident has the key | A cannot tell a B that is cut off from one that has vanished, so B's vanishing would stop X |
| B counts the residents that agree on the key | One operator can have any number of them. Counting only those that B's operator has named is what borrowing does |
| X signs its key document with the key of its TLS certificate, and A passes that on | This works if X takes part, since B trusts the certificate authorities: they are then the room's notaries. No Synapse signs that, nor a server whose proxy holds that key, and a Synapse builds on such joins. A TLS session alone proves nothing to a third party |

So the room needs a third party that all its servers trust. In a room that we create, that is the default.

**A whole machine without replicas.** The argument is about strangers, for whom nobody can wait. It did not cover a server whose operator has named witnesses
that hold the room. That case has since been closed, and the list above leaves it out.

**A snapshot that is resumed with its memory** is the same run as a pause behind a partition, as long as the network is cut. A server could notice only by asking
its replicas before every answer, and would then answer nothing in any partition. A jump of the clock is no sign, since a pause has it too, and a snapshot need not.

**A removal that only the removed server's own events undo.** Taking them is what Matrix's resolution would do, and would let the two sides agree. But then any
server that once had an administrator can undo its ban at any later time, with nobody's help. One of the two promises has to give way.

**Lost copies and a stolen key** stand as they are: the first leaves no disk with the event, and the thief of the second can do all that we can.
