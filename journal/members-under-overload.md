# Members under overload

**The problem.** On [96 full machines](large-storms.md), members were stale on and off for minutes after the heal. Any fresh proof reset both of a member's back-offs,
so each kept trying second feeds and asking its witnesses for residents.

## What the logs show

These counts are from the logs of 500 random servers, 448 of them members, in one storm of 4,000 servers at `c6ed40c2`. Its 96 machines had four cores each, where the earlier ones had two.

- **We guessed that 512 unmerged events make a feed lag. They do not by themselves.** For 50 s nearly every round named 512, and none of the 16,900 updates in that time was stale.
  The heal's stale updates fell within 30 s, while the residents were merging. So the minutes of lag probably came from the full machines.
- In the heal's worst 10 s these members opened 612 feeds, and put 608 questions to witnesses about residents.
- They took 39,700 pages of gaps, or 89 each, and each page is a question to `threshold` witnesses. **Only 15% were empty**, as when an event cites an old parent.
  29% were from before the join, and 34% were recent pages of 100 events or more.
- Members refused updates 1,095 times, for 0.9 s in the median, 6.2 s at p97 and 17 s at worst. The longest were in the heal. The log does not say which rule refused them.

## A change that was left out

With `c6aefc72`, the back-offs start anew only after 10 calm seconds, and each recovery puts the next question to the witnesses off. In the follower's test, where witnesses sign for one second in seven,
a member then asks them nothing. It has not been measured in a storm.

It was left out, since a hostile feeder gains by it. A feeder which has stalled several times may be left up to 10 s after its next stall, and not after 1.8. The member still says after 5 s that it is stale.

## Considered for the questions about gaps, and not built

| Option | Why not |
|---|---|
| Tell from a record's `height` that an event cannot precede the gap | That height is along `auth_events`, and says nothing of `prev_events`. An event's `depth` is its sender's word. |
| Confirm empty pages late, and many at once | It saves 15% at most, and lets a lying feeder hold a message back for as long. |
| Witnesses sign where a gap ends, once for each feeder | This alone makes the load follow the feeders. It needs a new signed statement, and a gap that stays open has each member's own old heads, which no feeder's question covers. |
