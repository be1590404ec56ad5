# A crossing skipped messages that were sent together right after its gap

**How it showed.** On a busy machine, two messages of Synapse's cited the same parent, and Synapse then purged that parent. The resident crossed the gap at the first event that merged them.
The messages below that event never got a state, and no user of ours saw them.

**Found by.** `roomstate-lab interop`, in one of seven room versions.

**Cause.** A cut never had more events than the source had forward extremities, since each costs a request for a whole state. With one extremity, two siblings were too many.

**Fix.** Events right after a gap that cite the same parents count as one, up to eight events in a cut. They have the same state before them, so the source vouches for nothing more.
Allowing any eight events was not tried. It would also take old states from late branches, and a refusal of one of those would hold up the whole crossing.

**Test.** `assumed::a_cut_skips_no_siblings_after_a_gap_unless_they_are_many`, and the scenario `siblings-right-after-a-gap-are-shown` with a real Synapse.

**Cost.** One request for a state for each sibling.

**What remains.** If a gap ends amid branches with different parents, or with more than eight siblings, the events up to their merge are still skipped.
