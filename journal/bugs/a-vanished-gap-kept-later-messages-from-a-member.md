# A gap whose events had vanished kept every later gap of a member open

**How it showed.** A member moved to heads that only its feeder and one witness had, and both were shut down before it had filled the gap below them. Its operator [no longer named](a-vanished-witness-pins-a-restarted-member.md)
that witness, and it followed the others. It never showed the messages that came in its next gap.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** All links of a gap are asked for together, and a resident that lacks one answers for none.

**Fix.** Once a page has failed, the member first asks for the links that its present heads lead to, as its witnesses say.

It goes on asking for the others, and says `has_gap` until it has them or the gaps have come to 40,000 events. That is true, and it cannot do better: their servers may only be cut off, and it has heard the same either way.
If they come back, the timeline has the heads of that branch already, so nothing else would make it fetch the rest.
That was tried on running servers. With the gap open, the member was not stale, sent, and could become a resident. When the two came back, it showed their messages and the gap closed.

**Test.** `member_safety::a_gap_whose_events_have_vanished_keeps_no_later_gap_from_being_filled`.

**Cost.** After a failure, one more question to the witnesses for each page of that gap.
