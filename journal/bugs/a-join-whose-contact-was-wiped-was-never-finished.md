# A client's join whose only contact lost its disk was never finished

**How it showed.** The contact took the join, passed it on, and was wiped before the newcomer had verified it. The client got 404 with `maybe_saved`. The room had that user, and its server never learnt of it.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seed 8102.

**Cause.** Only the contacts were asked afterwards whether the join had been taken.

**Fix.** The residents that they have named in their templates are asked too, and become contacts when the join goes on.

**Test.** The scenario `join-whose-contact-loses-its-disk-is-found-at-another-resident`. A leave after such a join got 200 and was never made, as a model that tested the core found: `leave-after-an-interrupted-join-outlasts-the-contact-s-lost-disk`.

**Cost.** Up to three more servers for each contact are asked, with growing pauses, for a week at most. A crash during the join still leaves only the contacts.
