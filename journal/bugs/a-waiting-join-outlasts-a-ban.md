# A join that was acknowledged before a ban resolved after it, and let the banned server read

**How it showed.** A member of a closed room delivered an invite and a join of a second user, under a key that it had not published. After its ban it published
the key, the join resolved, and it read new messages. It worked as well with a missing parent.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** An acknowledged event is kept, and Matrix's resolution upholds that join. The moderator could not see it when banning.

**Fix.** This was first thought impossible, because an honest server whose key is out of reach looks the same. But nothing forces us to acknowledge that server's join: a retry hint is no worse for it than a slow network.
So a join that has to wait is not acknowledged. When its turn comes it must pass now, unless it was fetched from a server that is still in the room. That is how it would fare had it arrived only then.
Until then `packed` does not give it out, or a second resident would take it on our word.

[Further ways to leave such a join](a-stranger-s-waiting-join-outlasted-a-ban.md) are closed too. [A waiting message](a-waiting-message-undoes-a-leave.md) is another matter.

**Test.** `keeping::a_join_that_has_waited_for_a_key_or_a_parent_is_taken_only_if_its_inviter_is_not_banned_by_then`.

**Cost.** Such a join is sent again, or fetched from a Matrix server. One that was parked is not passed on by gossip. An honest server whose join is held up until after its removal
[stays out](a-removal-that-own-events-undid-stayed.md), as it does if the network holds that join up. A join that an earlier version has acknowledged is kept. The ledger of waiting events has a new field.
