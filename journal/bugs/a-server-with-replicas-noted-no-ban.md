# A server with replicas noted no ban, so the banned server ended a restored pair's wait

**How it showed.** Both of a pair were restored from backups that lacked the ban of a server, with their `age_notes` intact. After 10 seconds they gave its user as joined, with `caught_up: true`, and it read a new message.

**Found by.** A tester of the fix for [replicas that vouched for each other](restored-replicas-vouched-for-each-other.md).

**Cause.** That fix relied on the note of removals. [Another](a-serving-replica-fell-far-behind.md) had just stopped servers with replicas from writing it, because asking who is in the room made them fall behind in a backlog.

**Fix.** They note removals and leaves like any server. Amid a backlog they do so without asking: each removal or leave of a user counts as its server's, and no server is noted as remaining.

**Test.** `a_banned_server_does_not_end_the_wait_of_replicas_that_have_all_lost_its_ban` in `cli/tests/serve/restoring.rs`. `with_replicas_no_commit_asks_who_has_gone` in `present/leaves.rs` now also requires the note.

**Cost.** Amid a backlog, a commit with removals or leaves writes the note up to twice. That has not been measured on a large room. If all replicas lose a removal that was noted so, the room waits until it comes back or the loss is accepted.
