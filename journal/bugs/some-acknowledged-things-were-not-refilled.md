# Waiting events, invites, appointments, fraud proofs and deletions did not outlast a disk

**How it showed.** After one disk was replaced and then the other, a remote server's waiting event and a notary's appointment were gone. A signed invite, a conviction, an assumption, a member's join and the deletion of a room went with the first disk, and the deleted room came back.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Replicas listed only the waiting and parked events that nobody was charged for. The other things were only in their own server's `server.db`.

**Fix.** Replicas list every acknowledged waiting or parked event, and take them back whatever `parked_mib` says. The rows that cannot be had again have versions, and every replica keeps every other's. The latest version wins, so an undone deletion or an answered invite stays so. An invite, an approval, an appointment, an assumption or a deletion is acknowledged once `copies` replicas have it. Convictions and our own public keys are passed on in the background, and so were joins [at first](a-join-claimed-a-copy-that-its-record-lacked.md). A conviction is not checked again when it comes back, since a replica is trusted with everything.

**Test.** `keeping::waiting_and_parked_events_outlast_one_disk_after_another`, `deceiving::a_fraud_proof_outlasts_a_disk`, and in `refilling`: `invites_appointments_and_approvals_outlast_one_disk_after_another`, `an_invite_is_not_signed_until_it_is_copied`, `an_assumption_and_its_withdrawal_outlast_a_disk`, `a_member_is_still_one_after_a_lost_disk_and_sends_nothing_twice`, `our_earlier_key_comes_back_long_after_it_was_replaced` and `a_deletion_and_its_undoing_outlast_a_disk`. The layout test fails if the server's guide does not say of a table what becomes of it.

**Cost.** Those requests take two more round trips to a replica, and get 429 while too few answer. `server.db` has new tables, which are made when it is opened.
