# Two restored replicas vouched for each other

**How it showed.** Both servers of a pair were restored from backups that lacked a ban and a room. At once they gave the banned user as joined, with `caught_up: true`, and 404 for the later room. They did not wait for a resident that had the ban, as a server without replicas does.

**Found by.** A tester of the operator's tools.

**Cause.** After a known loss it was enough to have heard every replica, even one that knew of a loss of its own.

**Fix.** A replica says whether it has such a loss, and then counts among those that did not know the lost disk. If all do, and the room is whole at none, the rule for a server without replicas applies as well. Servers with replicas therefore note their bans too. A crash is no loss, so replicas that have all crashed still need nobody else.

A room that is damaged everywhere becomes one that has never been whole. That was not used here, since each room that nobody shares would then need its own `accept-loss --room`.

**Test.** `replicas_that_are_all_restored_wait_for_another_resident_or_the_operator` in `cli/tests/serve/restoring.rs`, and the table in `protocol/src/readiness.rs`.

**Cost.** After such a restore, a room that nobody else holds keeps the servers unready until the loss is accepted. A ban of a server costs a replica one more write. The loss of a single room [was a bug of its own](an-old-state-still-passes-after-some-losses.md).
