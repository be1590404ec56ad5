# Members gave events a second time that had left their timelines, without `limited`

**How it showed.** After the heal of the full room, five of six members gave 6,635 to 9,625 events twice. A short timeline did so with an event from a branch that the
member had left.

**Found by.** Models that tested the full room, and joins and members.

**Cause.** A gap stops at events that the timeline has. It ran on through those that had left the timeline meanwhile, and took them for new.

**Fix.** A member keeps the IDs of the last 100,000 events that have left its timeline, and gaps stop there. A page with an event that is older than all of those says
`limited`.

**Test.** The scenarios `heal-s-backlog-comes-once-in-a-short-timeline` and `message-comes-once-after-it-has-left-a-short-timeline` in `tools/known-issues`.

**Cost.** Two small rows for each of those events.
