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

- **A whole machine without replicas is put back**, and every honest server that its old state names is silent for 10 seconds, or there is none.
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
- **Whoever has our present key** can make an event that we take for one that we have lost. With a new key, our old events prove no loss.
