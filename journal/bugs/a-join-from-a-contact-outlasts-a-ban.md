# A join that a contact leaves waiting while we fetch the history outlasts its server's ban

**How it showed.** B joined through a hostile Matrix server, which held back one parent of B's join. Meanwhile it pushed a message that cited a second user's join, and handed that join out without an ancestor.
Then it let B finish. It was banned and the room was closed. When the ancestor came, the join resolved, and the server read new messages on B.

**Cause.** [A waiting join is judged again](a-waiting-join-outlasts-a-ban.md) only if the ledger says who has brought it. A room that is not whole takes its history from its contacts without such entries,
and what still waits when it becomes whole counts as the operator's.

**Fix.** None. These were weighed, and none has been built:

- *Give every waiting join an entry, [as in catching up](a-join-from-catching-up-outlasted-a-ban.md).* Matrix hands history out backwards, so that is every join of the room. Each would wake within a budget, and be judged against a part of the history.
- *Take no message that lacks ancestors until the room is whole.* A contact that runs roomstate could presumably name the join among its forward extremities instead.
- *Give entries to the joins that still wait when the room becomes whole, in the same commit.* That should close it, and is left to try. It must spare those that an operator or a replica was told are saved, or they would expire.

The second user shows in the state once its join has resolved, and can be banned.

**Test.** `join-from-a-contact-opens-nothing-after-a-ban`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
