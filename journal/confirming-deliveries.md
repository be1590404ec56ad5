# Confirming that a Matrix server has our events

**The problem.** Synapse answers a transaction once its events are in an inbox, and prunes that inbox at 100 events. So each event was asked for by `GET /event`.
That had two faults.

- It also gives outliers, which no client sees. When five residents sent a backlog at once, [2 to 5 % of the messages passed for delivered](bugs/residents-together-overfill-synapse-s-inbox.md).
- It took one request for each event and follower. In the hostile simulation's seeds 719835293 and 719835677, a member wrote 1,500 events that we relayed to two
  servers of its own. One resident then made 2,980 requests where [the bound](../SECURITY.md) allows 1,812.

**The decision.** A batch is confirmed by `timestamp_to_event` for its last event, and one `backfill` from there. Both leave outliers out. The rule is
`protocol::delivery::Inquiry`, and is tested against a model of Synapse's answers with 2,000 random patterns of holes and clocks.

## The options

| Option | Questions for 50 events that have arrived | Why not |
|---|---|---|
| `GET /event` for each | 50 | It takes outliers for delivered |
| `timestamp_to_event` for each | 50 | It mends only the first fault |
| Only the last event, or the follower's forward extremities | 1 | A pruned inbox leaves the last event in the timeline, behind a hole |
| `get_missing_events` | 3 or more | By Synapse's source it gives outliers too, and 20 events at most |
| `backfill` alone | 1 | It gives the event that was named even if that is an outlier |
| Allowing one question for each event in the bound | 50 | It would loosen a promise |
| **`timestamp_to_event`, then `backfill`** | **2** | |

One answer of `timestamp_to_event` also covers a whole hole, since the follower has nothing between the time asked and the event that it names. A batch with a hole of 29 events takes
4 questions, and one that was dropped whole takes 1.

## What was measured

| | Before | After |
|---|---|---|
| Distinct questions for a backlog of 300 messages, on Synapse 1.167.1 | 300 | 27 |
| Seed 719835293, whose trace differs since the change but still has the chain of 1,500 events | 2,766 `GET /event` from one resident | About 700 questions of all three kinds, from all servers together |

## The cases that need care

- **Two events with one timestamp.** Synapse names only one. The other is asked for by `GET /event`, and sent three times if no page shows it.
- **A state event before the follower's oldest one.** A purge leaves state events as outliers. Such an event has been delivered, and must not be carried in again.
- **A follower that refuses both requests,** as Synapse does to a server without a user. It is still asked for each event. A hostile one could refuse on purpose, so
  questions about single events that we only relay go out four times a second, after a burst of 64. Our own events and our members' are not paced.
- **An event that Synapse has rejected** is in no timeline. It is now repeated and counted as given up, where it used to pass for delivered.

## Towards Synapse's number of requests

Synapse sends one transaction for each message, and confirms nothing. Our inquiries were two seconds apart after a burst of eight, which doubled the requests at one message in two seconds.

| Option | Why not |
|---|---|
| A longer fixed interval | A single dropped message is found that much later, also in a quiet room |
| Ask only when 25 events wait | The last ones would never be asked about |
| Ask after a fixed pause in the talk | Talk with slightly longer gaps is asked about after every message |
| Ask about a sample | A pruned inbox drops any event, and says nothing |
| **Ask after a pause that grows while the questions exceed their share** | |

That rule is `protocol::delivery::Patience`. Twelve events earn one question, and each question beyond two doubles the pause, from 250 ms. So the pause settles just above the talk's usual gap, and the end of quick talk is
confirmed quickly. No event waits for more than a minute. Nothing waits once an event was lacking or an answer left one out, after the follower's `get_missing_events`, during a deletion, or while the room has waiting events,
since a crossing goes by what is confirmed. Only messages and joins wait at all.

**Cost.** An event that is dropped without any sign is sent again up to a minute later, where it was two seconds. Talk that is slower than a message in three seconds takes one inquiry a minute, which is more than a tenth,
and a message that stands alone still takes one question. A follower that refuses `timestamp_to_event` and `backfill` is still asked about each event.

### One connection for each follower

The pool kept connections to 128 servers, the dead ones included. With more followers each was evicted before its next use, so nearly every request paid for a TLS handshake. Deliveries now have a lane of their own, with 4,096 places.

300 stand-ins that answer as Synapse does joined one after the other. A third then died, half of those silently, and the server's user sent ten messages three seconds apart.
Each column is one run of the development build on a machine that was heavily loaded, so only the counts are exact.

| | Before | After |
|---|---|---|
| The joins: transactions | 45,150 | 45,150 |
| questions | 18,363 (41 %) | 5,239 (11.6 %) |
| connections | 34,333 | 1,353 |
| processor time | 92 s | 53 s |
| The ten messages: transactions | 2,000 | 2,000 |
| questions, while the pause was still growing | 2,000 | 1,135 |
| connections | 3,142 | 619 |
| until 99 % of the living had one, the median and the worst | 0.8 and 1.4 s | 0.3 and 0.8 s |

Beside these, the room asked some follower four or five times a second for its forward extremities or for roomstate's endpoints, before and after. That was not looked into.
The tests are the model in `patience.rs`, `steady-talk-is-confirmed-with-few-questions`, and `deliveries_keep_one_connection_for_each_living_server_among_dead_ones`.

## A fresh witness sent Synapse its own history

A newcomer's first message took up to 10 seconds to reach Synapse just after its witnesses had got in. They owed it 50 old joins each, which they had just fetched from it.
Synapse's talk had made it a follower during the join, with a place 1,024 events back. The end of the join then widened its share to all servers' events, and kept that place.
The wider share now begins at our join. It was a race, so `large_old_rooms.py` catches it only in some runs.
