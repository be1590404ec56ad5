# A denied moderator could put a server in doubt by banning a user that does not exist

**How it showed.** A's creator denied B by an ACL. B's moderator, who could neither set an ACL nor touch the creator, showed A the ban of a made-up user of A. A said `caught_up: false`
for as long as it had no other source.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [A denied server's ban](servers-that-deny-each-other-differ.md) counted as shutting us out, whomever it named.

**Fix.** It counts only if its sender may set ACLs too. Where two servers shut each other out, our ACL's sender has that power, and whoever can ban that user has more.

**Test.** `converging::a_denied_moderator_that_may_set_no_acl_raises_no_doubt_by_a_ban`.

**Cost.** None.
