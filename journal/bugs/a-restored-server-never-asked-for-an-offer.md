# A restored server never became ready if its only source had been let into a closed room since the backup

**How it showed.** A's backup had the kick of B's only user, who had since been invited and had joined. Restored, A waited for good, though B had every event.
The same happened in a closed, world-readable room that B had joined since.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [After a loss, a closed room pulls from no stranger](a-restored-server-pulled-from-a-banned-one.md), and asks for an offer of its join in the
refusal. A server that had once been removed got another kind of refusal, and one that may look on got none.

**Fix.** A removed server is asked for the offer too. While the loss stands, a world-readable room refuses `heads` to those who only look on.

**Test.** `catching_up::a_closed_room_gets_its_loss_back_from_a_server_that_may_read_some_or_all_of_the_snapshot`.

**Cost.** Onlookers cannot sync with a server while it has a known loss in the room.
