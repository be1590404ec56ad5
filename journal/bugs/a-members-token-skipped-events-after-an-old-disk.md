# After an old disk, a member's token skipped and repeated events

**How it showed.** A member's folder was put back. Its client missed 50 new messages and got 51 old ones again, without `limited`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A token is an epoch and a position. The epoch came back with the disk, and the positions were filled again in another order.

**Fix.** Each start begins a new epoch, and stores where the last one ended. A token of a run that the disk does not know, or beyond that
end, gets `limited`. That needs no fingerprint, and so outlasts pruning and the handover to a resident.

**Test.** `member_timelines::a_token_outlasts_restarts_and_is_limited_once_its_events_are_lost_with_a_disk`.

**Cost.** One write for each membership at a start. A token that is not used for 64 restarts gets `limited`.
