# A member that keeps the whole state gave redacted words after a gap that was too large to fill

**How it showed.** The topic was redacted while the member was down, and 41,000 messages followed. Afterwards the member was up to date, and gave the topic's
words from its copy of the state. They also stayed on its disk.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Such a gap empties the timeline, since it may hold redactions. The two files of the whole state were kept, and their hash is the same with or without
the content.

**Fix.** Leaving a gap unfilled marks those files as outdated, in the same commit. The member then reads from residents, removes both files and fetches the
state anew.

**Test.** `member_timelines::state_that_was_redacted_in_a_gap_too_large_to_fill_is_fetched_anew`.

**Cost.** One more download of the whole state after each such gap. `join/state` gives 404 meanwhile, and also after a removal whose last events the member
could not get.
