# One lying witness cut a removed member's timeline short

**How it showed.** It named an earlier message as the last readable event. The timeline lacked four messages and the ban, without `limited`.

**Found by.** A model that tested joins and members.

**Cause.** The member took the first witness's word that led to a page.

**Fix.** It checks what each has named, and takes the newest of all those. If one's word leads to no page and no removal is found, it says `limited`.

**Test.** The scenario `one-witness-cannot-cut-a-removed-member-s-timeline-short` in `tools/known-issues`.

**Cost.** A witness that names an invented event delays the end by three tries.
