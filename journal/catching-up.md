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

## What stays impossible

- **A whole machine without replicas is put back**, and every honest server that its old state names is silent for 10 seconds, or there is none.
  Its disk has the same bytes, and it gets the same messages, as at a restart among vanished strangers. Whatever waited in the first case would wait
  in the second, and then any server could stop our restarts by joining and vanishing.
- **A snapshot is resumed with its memory.** Nothing starts, so nothing asks.
- **More disks are lost at once than `copies`**, or the operator gives up the only copy.
