# Two honest residents differed for good once one took the other for removed

**How it showed.** A moderator gave A a ban of B, and gave B its own earlier resignation, which defeats the ban. Both said `caught_up: true` with different states. A state reset did the same, and so did half of a change of join rule, with no attacker.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Nobody asks a stranger for events, and a refused server offered only its old join.

**Fix.** It now offers the newest events of other servers too. Those whose origin is in the room are taken with their ancestors, as if that origin had brought them. The refused server's own events never count: trying them against the present would let a banned server reset its ban with backdated ones. [Its later joins do](a-removal-that-own-events-undid-stayed.md), and [a removal is offered to a server that will not ask for it](two-servers-took-each-other-for-removed.md).

**Test.** `converging::a_removed_server_brings_the_event_of_another_that_undoes_its_removal`. `a_banned_server_cannot_pass_its_own_or_a_forged_event_off_as_overlooked` guards the other side.

**Cost.** A new endpoint, `overlooked`. A stranger can now relay a member's accepted event, at its own expense.
