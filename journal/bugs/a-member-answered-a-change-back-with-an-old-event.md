# A member answered a change of state with an old event, and the change was never made

**How it showed.** A user set the topic to X, then in a partition to Y, and on the other side to X again. The last request got the first event, and the topic ended as Y.

**Found by.** A model that followed up other models' leads.

**Cause.** The member looked for an equal entry at its heads and in its outbox. Y was in neither.

**Fix.** An entry answers a request only if no [owed event](a-member-s-event-stayed-on-a-banned-side.md) has its key. Otherwise the request gets 503, while that event is
offered.

**Test.** The scenario `member-s-change-back-is-made` in `tools/known-issues`.

**Cost.** Such a request waits until the owed event is merged. If its parents are gone for good, that content cannot be set again before `forget-join`.
