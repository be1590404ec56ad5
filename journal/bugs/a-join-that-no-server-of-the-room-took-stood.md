# A verified join stood although only a removed resident had taken it

**How it showed.** In seed 52101049 of the simulation at `47c25d7`, a newcomer's join was taken by one resident, which the resolution then removed. The room had closed,
so the others refused the join. The newcomer became a resident, and its join was never withdrawn.

**Found by.** The simulation.

**Cause.** A resident judged its join by its own state alone. The others give nothing to a server whose join they lack, so that state never changed. A member
went by its witnesses' refusals, but stopped offering the join once any two servers had it. A server that was still fetching the room did not count a refusal at all.

**Fix.** The join cannot reach the room: its bytes are those of one that a banned server and an accomplice [have backdated](a-removal-that-own-events-undid-stayed.md). So it is withdrawn.
A resident that is refused [asks whether its user is in](../../docs/protocol/joining.md#a-join-that-has-lost-out-of-sight), and withdraws the join if one server denies that and none vouches for it.
It then says `caught_up: false`, and a repeated request gets the room's own refusal. Only servers from before the join count, and those that the operator has named. Otherwise anybody could
join and deny it, and newcomers that have lost together would vouch for each other. A member asks its witnesses until a feed has brought its join.

**Test.** The tests in `lost_joins`, from `a_join_that_only_a_vanished_contact_took_is_withdrawn` on.

**Cost.** The join is withdrawn some seconds after the first refusal, and what its user has sent until then stays outside the room. Take a run in which the only older server in reach has closed the room, and one in which
it lies. They look the same, so that liar can have a sound join withdrawn until another answers. [Whose word counts](one-old-server-had-every-join-withdrawn.md) was narrowed later.
The simulation's checker passes a verified join that no resident has only if it is withdrawn, only removed newcomers took it, and the room now forbids it.
