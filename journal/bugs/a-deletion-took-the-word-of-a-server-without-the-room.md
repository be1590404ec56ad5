# `delete-room` took the word of a server that no longer held the room

**How it showed.** While the third resident was down, two others deleted the room in turn, unforced, and an acknowledged message was on no server. The first had not left.
The same came of a moved witness and its member, and of two replicas whose third had lost its disk. A joined resident that the server had not met was owed nothing.

**Found by.** A model that tested the operator's tools.

**Cause.** No news was taken for good news. Whatever a known resident had made, or had once shown, counted as delivered, and then nobody was asked. A replica's events were its own affair,
even while it was gone. And the joined servers were looked at only if no resident had ever been known.

**Fix.** One rule in `sync/undelivered.rs`: everybody is asked, and what a server has made or shown counts only if it answers now and holds the room.
A silent resident's word counts only if every silent one has given it, so a server whose peers are all down can still delete what all of them had.
The other joined servers are asked whenever no known resident is heard to have everything.

**Test.** The scenarios `deletions-without-a-leave-destroy-no-undelivered-event`, `deletion-takes-no-word-of-a-server-that-has-gone`, `deletions-after-a-move-destroy-no-event-of-a-member`,
`deletions-destroy-no-undelivered-event-of-a-lost-replica` and `deletion-counts-a-resident-that-it-has-not-met`.

**Cost.** A deletion always makes a round of requests. A replica without a user refuses it while the replica with the user is down. So does the last resident while a member is down.

**What failed.** The first version asked a replica's joined peers only where residents were known. Residents do not introduce themselves to a replica without a user, so that was never.
The second took a silent resident's word beside a joined server that it had not met yet.
A model that tested this fix found three more. A replica whose user had left was not asked, so its mirror could never delete the room (`replica-without-a-user-deletes-a-room-that-was-left`).
Servers that had not been met were not owed a former resident's events (`deletion-guards-a-former-resident-s-events-for-one-not-met`). And two servers that deleted at once each counted on the other:
one that has closed its room now refuses the other's question (`deletions-at-once-destroy-no-undelivered-event`).
The same model then showed two more cases that had been left out: a ban by a resident that has deleted the room (`deletions-destroy-no-undelivered-ban-of-a-third-server`),
and a lost replica's events in a room whose only other server is a Synapse (`deletions-destroy-nothing-that-a-lost-replica-owes-to-a-synapse`).

**A former replica.** A replica without a user did not guard the events of one that had been taken off its list, as a model that tested the operator's tools showed too. It now does for every server whose rows it keeps,
unless that has synced the room since. The scenario is `deletions-destroy-no-undelivered-event-of-a-former-replica`, and `room-of-a-former-replica-alone-can-be-deleted` guards the fix.
