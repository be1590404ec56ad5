# A banned server had a second in which to deliver a backdated join

**How it showed.** The scenario `removed-server-gets-back-into-a-closed-room`, which is expected to fail, held in about one run of seven. In the five such runs that were timed,
the server that had banned the other took its join within half a second of the ban.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A server that was found to be in the room could deliver for a second without another look. It can read its ban at once, so a hostile one could use that second
to get a further user into a closed room.

**Fix.** A ban or a kick of one of its users, or an ACL, ends that at once. The scenario is unchanged, and [its own bug](a-removal-that-own-events-undid-stayed.md) is still there.

**Test.** `reading::a_server_that_answers_its_ban_at_once_with_a_backdated_join_stays_out`.

**Cost.** One more look at the present state after each such event. A pull that brings its own server's kick no longer gets further by luck, and that server has to offer its join.
