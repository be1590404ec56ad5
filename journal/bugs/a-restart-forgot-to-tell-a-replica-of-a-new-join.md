# A replica that was down went on refusing a room that had been joined again

**How it showed.** The joining replica restarted before the third was back. All three were ready, and the room had one copy fewer for good.

**Found by.** A model that tested the operator's tools.

**Cause.** The silent replica was told again only from memory.

**Fix.** That debt is a row, which is saved with the join and taken up once the replicas are heard. A disk with a known loss drops it, since it may have been paid and would undo a later deletion.

That row has since [given way to one that names the deletion](a-new-join-missed-a-replica-s-deletion-or-undid-a-later-one.md).

**Test.** The scenario `new-join-ends-the-refusal-of-a-replica-that-was-down`.

**Cost.** One table, which earlier versions pass over.
