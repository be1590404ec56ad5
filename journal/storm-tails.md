# Where the storm's slowest messages waited

**Problem.** At `4be2f044`, three standard storms gave a delivery p99 of up to 94 s, against a target of 4. One ended with 57 users' joins unacknowledged. We suspected the merge budget's minute.
That was wrong. Splitting each message's time by server, from the storms' records, showed four other causes:

| Wait | Where | Why |
|---|---|---|
| 65 s, seed 9543 | At the sender, for 28 to 39 s | Two messages had no quorum. When they left, a resident that had been in reach at first was down |
| 6 to 23 s, all seeds | At every resident across the heal | A burst of messages comes with the heal, and waits for the backlog. Residents with fsyncs of 30 to 43 ms took about twice as long |
| 94 s, seed 9877 | At one member | It got nothing from 40 s to 132 s, although the residents had every message. Not traced further |
| Unacknowledged joins, seed 9301 | At a restarted resident | It had the events 25 s after its start, and was not ready after 67. Other restarts took 20 to 38 s |

The report now gives these legs itself, and the time of each restart.

**One change.** By reading, a restarted server lists the whole log of each replica, since a rejected event shows nowhere else. In the full room that is 70 MB a replica, served at the lowest priority.
A replica now names the digests of about 70 prefixes of its log, ever further apart, and only what follows the longest equal one is listed. If the pull then finds that it lacks an earlier event, the next one lists everything.
Stored cursors would have done too, but a log's order holds only for one run of its server.

**Result: not shown.** One storm followed, seed 9877 at `040f26af`, on a machine with a load of 80 to 130. Nothing was wrong, lost or unacknowledged, and all agreed. But its times were worse:

| | `4be2f044` | `040f26af` |
|---|---|---|
| The last live resident has merged | 24 s | 41 s |
| Delivery, p99 | 94 s | 96 s, and 16.5 s in the median |
| The two restarts | 33 and 38 s | 75 and 108 s, the second with a pause of 28 s |
| Of that, after the resident had merged both sides | 14 and 11 s | 5 and 2 s |

So the wait after the last events has shrunk, and the wait for those events has grown. The runs had different loads, and other changes lie between them. Seven residents also lacked one honest newcomer's key
for up to a minute, which may have stopped their pulls. Neither that nor the load has been ruled in or out.

## On an idle machine

Seed 9877 at `800c8546` gave a delivery p99 of 14.9 s and a last merge after 9.6 s, against 96 and 41 s at `040f26af` under a load of 80 to 130.
So most of that run's tail was the load, which also shows how badly the system takes a shortage of processor time. The slowest messages are now those
sent in the first 1.5 s of the heal, which wait for the backlog. The missing key was probably an attacker's badly signed copy, and was not traced.

`3609784e` was to run alternately on the same seeds, and did not start: this lab stamps the servers' folders with store format 5. So there is no comparison with it.
