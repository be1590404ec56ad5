# Checked moves: the member counts, and judges nothing

**Problem.** Each member judges for itself which events to show, and asks its witnesses about every ban, redaction and old parent. Among 4,000 servers that sinks the popular witnesses,
and the member's judge is a second copy of the resident's, which has bred many bugs. Seals also end at a gap, so there are no members beyond one.

**Decision.** One server proposes a move of the heads, and lists its events. Each witness signs its own *mark* for every event, and a *level* for each *base*, which says how complete the list is for a member at those heads.
A member believes each fact that `threshold` witnesses state alike. `certificate::marks` has the messages, and `protocol::feed::view` all of the member's rules. The feed does not use them yet.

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
