# A member refused a message with a plain 403, and it was in the room all the same

**How it showed.** Two witnesses had a kick and refused the message. The third took it.

**Found by.** A model that checked a record of clients' requests against the promises.

**Cause.** The refusal of a signed event had the same form as that of a request for which nothing was signed.

**Fix.** It names the `event_id`, also for retries.

**Test.** The scenario `members-refusal-names-its-event` in `tools/known-issues`.

**Cost.** None.

## A join

A refused join is tried again on a resident's template, and that second refusal named nothing. It now names the first event.
`clients::writing::each_write_races_a_ban_and_a_demotion_on_a_member` found that, in one run of four.
