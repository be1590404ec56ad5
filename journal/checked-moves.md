# Checked moves: the member counts, and judges nothing

**Problem.** Each member judges for itself which events to show, and asks its witnesses about every ban, redaction and old parent. Among 4,000 servers that sinks the popular witnesses,
and the member's judge is a second copy of the resident's, which has bred many bugs. Seals also end at a gap, so there are no members beyond one.

**Decision.** One server proposes a move of the heads, and lists its events. Each witness signs its own *mark* for every event, and a *level* for each *base*, which says how complete the list is for a member at those heads.
A member believes each fact that `threshold` witnesses state alike. `certificate::marks` has the messages, and `protocol::feed::view` all of the member's rules.

**Options that lost.**

| Design | Why |
|---|---|
| Witnesses sign a root of each event's past, with notes | Beyond a gap they share neither ancestors nor generations, so those rooms would need a second protocol. The member would keep its judge. |
| Marks without levels | Every member would still ask about each ban and gap. |
| Witnesses sign one root for a move | Honest witnesses differ about single events, and one such event would stop the feed. |
| A move from one base only | In a model of the load, delivery took 90 s once the lead had died. |

## The model

`protocol/src/feed/view/model/` drives the real rules through random rooms of 70 events, with partitions, backdated events, and bans that lose and come back. The lead, the feeder and `threshold` − 1 witnesses lie together.
The witnesses in it are a plain model, and signatures are taken to be sound.

| | Whole history | With gaps |
|---|---|---|
| Runs | 30,000 | 60,000 |
| Moves taken | 685,000 | 1,358,000 |
| A false state, or a forgotten restriction | 0 | 0 |
| A wrong timeline, or a redaction obeyed that was never in force | 0 | not checked |
| An event missed without `limited` | 0 | 0 |
| The member reaches the last heads once the liars are silent | all | 99.65% |
| … with no gap open and nothing pending | all | 92% |

The first column is from before `is_crossed` became a flag, and the test repeats 4,000 runs of each. It has no clocks: whether heads are as fresh is an argument, and `witness::freshness` has a model of its own.
Sending is covered only in that a dropped event never passes for merged.

Twenty-one rules were broken in turn. The random rooms caught 17 within 5,000 runs, and the other four have a story each in `stories.rs`.

## What the model changed

The design had been checked by a looser model, in which a vote could be absent and the member always had each event. Running the real encoding and rules found these.

- **A witness that lacks a base must say so.** A mark has one bit for each base, and no way to abstain. Such a witness and one liar then made old history `new` (seed 44). `Level::Unknown` takes its bits out of the count.
- **A far witness must not make up the number for a near one.** It has not sought all overtaken events, so with one liar it could have vouched for a move that keeps a hidden message. A level now needs enough witnesses that are all near, or all far. This was found by reasoning.
- **A feeder can withhold an event's copy.** The member then cannot tell whether it is a ban. The event becomes pending, and counts as a restriction.
- **Beyond a gap, the earlier model missed an event without `limited` in 39 of 10,000 runs.** A crossing stands on all that its witness held before, which may include a message that the source lacked. When later heads cite that message, the witness takes it for old.
  Now it says that it cannot tell, whenever the heads cite an event to which the base leads only across a gap.
- **That had first been a level, between `safe` and `whole`.** A witness at a lower level then had no way to say it, and seed 19,277 missed an event. It is now a flag, `is_crossed`, and an event that is old only by such witnesses' word gives `limited`.

## The witness

`room::moves` finds what a list should have, and `node/src/feed/marks.rs` answers `POST marks` with it. This is for rooms with their whole history: heads that rest on an assumption are refused, and such a base is `Unknown`.

**One walk serves all bases.** Each event gets a bit for each base and one for the heads, and the walk stops where no event is left that only some lead to. For a listed event below that point, the cache behind `ancestry` tells whether all lead to it or none.

**The search runs no judge.** The exact way is to judge each searched event under both states. That reads up to 131,072 events from the disk for each base, and is still not enough: the judge counts a kick that has lost, so it can
change its mind while the state stays the same. The search instead takes the memberships and rules that the move brings or takes away, finds the events beside them, and keeps those that a state forbids.
That is all in memory, and it may ask for too much, which only makes a list longer. Each redaction beside such an event counts.

| Random rooms | Rooms | Overtaken | Freed | Missed | Asked for beyond those |
|---|---|---|---|---|---|
| Hostile | 5,000 | 109,174 | 17,431 | 0 | 41,181 |
| Partitions | 150 | 16,257 | 1,344 | 0 | 1,167 |
| With a kick, ban or mute in every few events | 5,000 | 658,079 | 93,521 | 0 | 681,181 |

Each room has six moves with up to 32 bases, held against a plain walk and a plain judge. The last column includes the redactions, and the kicks that have lost, of which that judge knows nothing. The test repeats a 25th of these.
It found three faults in the first draft.

- **A cause can hide its own ancestors by losing.** When a rejoin or an unmute loses, the older kick or mute is in force again, and hides messages that the lost event descended from.
- **A state can have an entry that its heads do not lead to,** through `auth_events`. Such an entry passed for added when it had in fact lost, and so freed nothing.
- **A shared limit on the work could run out within the first base,** which would have left a single member `Unknown` for good. The first base now always gets its turn.

**The newest 256 go by `origin_server_ts` and ID,** since witnesses have their events in different orders, and one list must satisfy them all. A sender can choose which of its overtaken messages are left to the pages.

**Too much work makes a base far, and not unknown,** if that base alone causes it. A member can go on from `far`, at the price of a new timeline. So banning more than 8,192 recent senders in one move empties the timelines of the members that make that move.

**The judgement is that of `shown`,** whose code both endpoints call. The timeline's own judge works only at the present, and notes what it hides. `Wait` comes from the present: it needs an entry there that forbids the event and that the heads do not lead to.
That includes the sender's own leave, and a demotion that only lessens a redaction's reach, since an erasure cannot be undone. A loose message that rests on an unmerged rejoin is `Hidden` until a move adds it.
The list is judged in jobs of 128 events, behind joins.

**Times** for the walk, the search and the levels, without the states and the judge. The room is Harbor at a tenth of its size, with 221,542 events. The build is the tests', and the 32 cores had a load of 30 to 100, so these are upper bounds.

| Question | Runs | First draft, median | Now, median | Now, worst |
|---|---|---|---|---|
| A round with 32 bases, the oldest 96 events back | 300 | 56 ms | 3.1 ms | 49 ms |
| The heal and more: 11,077 events | 10 | 64 ms | 25 ms | 27 ms |
| A member 72,000 events behind | 20 | 204 ms | 174 ms | 216 ms |
| A far base, at the room's start | 10 | 9 ms | 6 ms | 6 ms |

The first draft grouped all searched events by sender whenever a move had a leave or a ban, and in a large room nearly every round has one. Now it collects only the events of the users concerned.
A long move still takes one pass for each 64 causes, in one job, and nothing is cached between questions. That is where to look if witnesses are slow after a heal.

## The member

`node/src/member/moves.rs` runs the rules on the member's tables. An update is one transaction with the state, the marks, the events and the view, and causes no request. The member's own judge had about 2,000 lines, and is deleted.

**The ledger writes nothing while a rule works.** A rule may set an entry and clear it again, as it does for each loose event that it does not store. So the rule works on an overlay, and only the net changes are stored.
A second table orders the marks by kind and move, which gives each selection as one range. The other choice was to keep marks in the timeline's rows. Then every new mark would rewrite an event, and events that the member lacks would need a table anyway.

**A question about the present heads is no move.** A feeder repeats the heads every few seconds for fresher times. As moves, those would have cost a commit each, and would have filled the 16 earlier stops with copies of the present.

**Only plain shown messages come loose.** A loose redaction or a hidden message is stored once it is merged, so that it comes once, and a redaction is shown and obeyed together. A loose event from before the join is not shown, since witnesses mark an old one as they do a new one.
The model found a hole in this at seed 351. An event was pending, then dropped, and so not stored. A rewind then went to heads that led to it, and it passed for old. Now such an event is stored and withheld.

**No rewind goes over a crossing.** The list of a crossed move lacks the restrictions inside the gap, so nothing checks them in a rewind. The model had missed that in 60,000 runs, and found it at seed 11,188 once the changes above had altered its course.

| After these changes, 30,000 runs each | Whole history | With gaps |
|---|---|---|
| A broken promise | 0 | 0 |
| The member reaches the last heads | all | 99.55% |
| … with no gap open and nothing pending | all | 92.5% |

**The feed waits while pending events are asked about.** Their marks count only at the present heads. A busy room moves five times a second, so every answer would have come too late. The wait is one round trip, and two seconds at most.
The other choice was to take marks at earlier heads if only calm moves had come since. But a merge without any restriction can put an old ban in force again, so no move is calm for sure.

**A rewind waits until the heads are overdue, and until the feeder has been told them.** After a heal two feeds often start from the same base. The slower one's update is then a rewind, which withholds all that the other has brought.
The first rule alone did not help, since the heads are overdue after any partition. So that feed is asked anew once. Refusing it every time would let a feeder that keeps moving the member hold it on a branch.

**`limited` is the last resort for an event that is shown again.** The simulation demands every event once and no `limited`, and one seed in six broke that after a rewind. The member now remembers whether any reader has passed the event while it was shown, and whether any has while it was hidden.
It says `limited` only if both are so. Otherwise the event returns in its place, or comes again at the end.

**A blank copy is no gap, but is fetched like one.** The first draft left blanks to the slow rounds with the witnesses, and about one seed in ten ended with events that a feeder had blanked. Now another resident is asked at once, and `has_gap` is set until then.

**A redaction whose power levels are not at hand is pending.** Mostly it cites the present ones, or some in the timeline. Fetching others within the update would let any moderator hold up every member's feed.

**Giving up takes the witnesses' word.** A resident chooses the list, and a list can be made to decide nothing. So after 30 s the member takes the list from each of its witnesses in turn, and only those answers count towards the ten minutes.
Their silence ends nothing, unless they go on signing the feed: the events must then have vanished.

**A removed member's last move is a gap.** Its new heads are its own together with the removal, so they keep every restriction without anybody's word, and pages bring the rest. No second kind of move was needed.

**The migration rewrites no event.** An old row has all that a mark says, and stands for one until the event is marked again. Only loose and suspect events get marks at the start.
An open gap is kept, from its old base to the present heads. Ending it with `limited` would have meant emptying the timeline, since the gap may hold redactions of anything before it.
