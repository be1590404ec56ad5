# One hostile resident emptied a member's gap, or filled it with history

**How it showed.** With an honest feeder, a member lacked 44 of 60 messages without `limited`, because another resident answered with empty
pages. With pages that went too far, messages from before the join came as new.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A page proves its events, but not that they are the ones between two sets of heads. The member believed one resident about that.

**Fix.** For an empty page the member asks its witnesses whether the wanted events are ancestors of its earlier heads, and for any other
whether its oldest events are. A resident that disagrees with them is passed over.

**Test.** `member_timelines::no_resident_can_end_a_gap_early_or_fill_it_with_history`.

**Cost.** One small question to each witness for each page. A gap stays open while too few witnesses answer.
