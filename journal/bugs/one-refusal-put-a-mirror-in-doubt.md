# One server's refusal put a mirror in doubt, though another gave it every event

**How it showed.** A mirror of a public room said `caught_up: false`, and signed no fresh time, as soon as any server of the room refused it. That needs no attacker, since every server refuses a mirror that it has not joined through. The same befell a replica without a user once it had asked its witness after a loss.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Every refusal counted, whether or not the room came by another way.

**Fix.** In a public room that has never hidden its history, refusals do not count while a server of the room shares with the mirror or with one of its replicas. A server that is in the room only through its replica expects to be refused.

A mirror with which *no* server of the room shares stays in doubt, and [that cannot be helped](../catching-up.md#what-stays-impossible).

**Test.** `converging::a_refusal_puts_mirrors_in_doubt_only_once_no_server_of_the_room_shares_with_them` and `a_witness_s_refusal_does_not_put_a_resident_s_replica_in_doubt`.

**Cost.** A new field between replicas. At first a hostile source could end a mirror's doubt, so [a refusal must now also show that nothing is missing](a-stranger-ended-a-mirror-s-doubt.md).
