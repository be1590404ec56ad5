# A crossing skipped messages that were sent together right after its gap

**How it showed.** On a busy machine, two messages of Synapse's cited the same parent, and Synapse then purged that parent. The resident crossed the gap at the first event that merged them.
The messages below that event never got a state, and no user of ours saw them.

**Found by.** `roomstate-lab interop`, in one of seven room versions.

**Cause.** A cut never had more events than the source had forward extremities, since each costs a request for a whole state. With one extremity, two siblings were too many.

**First fix.** Events right after a gap that cite the same parents counted as one, up to eight. That still skipped branches with different parents, and a ninth sibling.
A third case was found later. Synapse keeps purged state events, but has no state at them. After four such refusals the cut jumped to the forward extremities, and skipped every message since the gap.

**Fix.** A cut is no longer chosen for being narrow. `Room::ascent` walks up the waiting past of the source's extremities, and a state is assumed wherever an event would get none from its parents.
Siblings share one request. If the source refuses an event, its children are asked for instead.

Any member can make such events, and each costs a whole state. So this *full* cut has limits: a minute, eight million entries, and a rest of ten times what it took. Beyond them the narrow cut is made as before.
So it is after a state that the room cannot use, lest one old branch stop the room. Giving the skipped events the later state would need no request, but would judge them, and who may read them, by a state that was never theirs.

**Tests.** `assumed::an_ascent_gives_a_state_to_all_that_leads_to_the_tips`, and the three scenarios of `siblings_after_gaps.py` with a real Synapse.

**What remains.** Events are skipped beyond those limits, with a warning in the log, and between two gaps that follow one another.
