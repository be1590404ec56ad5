# During a loss, a join's status and a member with replicas showed words that may have been redacted

**Found by.** Reading the gate.

**Cause.** `/join` is open during a loss, since a join may repair it, and its stored status quotes events. And a loss ended once the replicas had handed over, although they hold nothing of a membership.

**Fix.** While the room is gated, a stored status comes without its events and its certificate. With replicas, a member is gated from the start until they are heard, and after a loss until its feed has confirmed it.
Making the loss itself wait for the memberships would have been less code, but one silent witness would then have kept a whole replica unready.

**Test.** `gate::replicas_do_not_open_the_gate_for_a_member_or_for_the_status_of_its_join`.
