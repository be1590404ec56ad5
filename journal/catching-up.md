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

## What stays impossible

- **A whole machine without replicas is put back**, and every honest server that its old state names is silent for 10 seconds, or there is none.
  Its disk has the same bytes, and it gets the same messages, as at a restart among vanished strangers. Whatever waited in the first case would wait
  in the second, and then any server could stop our restarts by joining and vanishing.
- **A snapshot is resumed with its memory.** Nothing starts, so nothing asks.
- **More disks are lost at once than `copies`**, or the operator gives up the only copy.
- **A key that nobody trusted has.** In a room without notaries, B gets an event of X from its neighbour A, and X gives B no key for it, or another one.
  Either X showed A another key, or A forged the event. B has the same bytes from both in the two cases, and can ask only X and those whom it trusts.
  If B takes the event, any neighbour can forge any server's events. If it does not, X can split the room. So B asks its notaries, replicas and witnesses,
  and otherwise waits, says so, and names the command that approves the key.
- **A removal that only the removed server's own events undo.** Its concurrent event has the same bytes as one that it backdates after the ban.
- **Whoever has our present key** can make an event that we take for one that we have lost. With a new key, our old events prove no loss.
