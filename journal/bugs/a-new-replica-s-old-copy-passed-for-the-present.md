# An emptied server took a new replica's old copy of a room for the present

**How it showed.** A server banned a user and was emptied. It came back with a replica that had a copy of the room from before the ban: a former replica, or one that had imported an old export and run alone.
While the resident with the ban was down, it gave the user as joined, with `caught_up: true`.

**Found by.** A tester of [the fix for intact replicas](a-taken-over-loss-stopped-intact-replicas.md).

**Cause.** A loss that is taken over leaves the rooms that are already there whole, and a replica at which a room is whole ends the wait.

**Fix.** For the import only. Before a replica takes over the loss of a server of which it holds no generation, it looks for its rooms in which the emptied server has a joined user and it has none. Those may have gone on without it, so each gets a loss of its own,
like [an export that was posted before the two met](a-later-replica-passes-an-old-export.md). Neither server then gives their present until another resident has answered.

**Test.** `nor_does_one_that_has_run_alone_with_the_export` in `cli/tests/serve/vouching.rs`.

**Cost.** If no other resident is left, such a room waits for `accept-loss`, even if the copy happens to be current, as a mirror's may be. A replica that knew the lost disk is not affected.

## What that fix left

Both scenarios below hold now, since a replica that has come only after a loss no longer ends it. At first its word still ended the wait at once

- if it is a former replica. The scenario is `former-replica-s-old-copy-is-not-the-present`;
- if it has a user in the room. An ordinary resident could not do that while a noted ban is missing. The scenario is `resident-that-becomes-a-replica-ends-no-wait-for-a-ban`;
- if the emptied server has no user in the old copy (only read);
- if the replica has an open loss of its whole disk, or has taken one over (only read).

**Tried.** The same search was also made at a replica that the emptied server's notes do not name. That fixed the former replica. But the notes name nobody while an earlier loss has not been accepted.
In a pair that had accepted such a loss at one server only, one lost disk then left a room at 503 on both, although the intact replica had all of it. Without the change the pair recovers by itself, so it was taken out.

Giving a loss to the rooms in which the replica has a user would stop an intact server's own rooms whenever it got a replica that was once emptied. What is left to try is that the emptied server holds such a replica's word
to its note of removals, and gives the other residents their 10 seconds. That has not been written.
