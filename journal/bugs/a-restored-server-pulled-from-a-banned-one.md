# A restored server pulled a backdated join from a server whose ban it held

**How it showed.** A server was restored from a backup that had a ban and a closed room. The banned server asked it for its forward extremities, was pulled
from, and so got a second user in. It then read everything.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** After a loss any server was a source, since its join may be among what was lost. Leaving out the banned name would not do, for any other name can
relay the same events.

**Fix.** A whole room that is not public pulls only from its witnesses and from servers that are in it, and a public one from none that an ACL denies. Any other
server is asked to offer its join and our own lost events, which are tried like every stranger's. A later invite no longer keeps an unban out of that offer.

**Test.** `catching_up::a_restored_server_that_holds_a_ban_pulls_no_backdated_join_into_a_closed_room`. That recovery still works is shown by
`a_closed_room_gets_its_loss_back_from_a_server_that_was_let_in_since_the_snapshot`.

**Cost.** The refusal has a new field, `wants_offer`. If a closed room's only source has joined since the backup, the lost part comes through a trial, within
`limits.stranger_history_mib`, and only if that server knows the field. A room that has lost its file or its ban [cannot tell](a-resident-without-the-ban-lets-a-server-back-in.md).
