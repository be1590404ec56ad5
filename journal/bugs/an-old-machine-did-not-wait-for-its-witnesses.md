# A machine that was put back called its old state the present, without a word from its witnesses

**How it showed.** A whole machine without replicas was put back while its room's other servers were silent. After 10 seconds it said `caught_up: true`, even if it had witnesses that held the room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The wait is bounded because a stranger must not stop a start. That reason does not hold for witnesses, which the operator has chosen.

**Fix.** After a start without replicas, the present is in doubt until `threshold` of the witnesses that held the room have answered. The server is ready meanwhile, and writes.

**Test.** `converging::a_restarted_server_is_in_doubt_until_its_witnesses_have_answered`.

**Cost.** While too few of its witnesses answer, a restarted resident says `caught_up: false` and signs no fresh time, until `roomstate accept-loss`.
