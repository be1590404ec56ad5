# Crossing a gap hid all that a user had said, if that user left within the gap

**How it showed.** Four users spoke. Within a later gap they left, or were kicked, banned and muted. After the crossing, no
timeline had their messages.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** A message is shown if it precedes what forbids it. The leave was an outlier, which nothing precedes.

**Fix.** `Present::forbidden` judges an event that is older than such an outlier by the state before that gap. So what had evaded
an earlier ban stays hidden, and so does what arrives later.

**Test.** `tools/known-issues`: `gap-hides-no-earlier-messages`.

**Cost.** Such a page needs the state before the gap.

**Not taken.** Changing `precede`, which also judges redactions.
