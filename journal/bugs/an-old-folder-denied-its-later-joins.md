# A folder that was put back still answered 404 for a later join, and for a later room once it had a replica

**How it showed.** `GET /rooms/{room}/join` and `join/state` gave 404 for a join that the folder had lost. And a server that was given a new replica before its loss was accepted
gave 404 for the room as well.

**Cause.** Joins were looked up past the check for lost rooms. That check asked whether the server has replicas now, though a new one cannot know what it had.

**Fix.** Joins go through the same check. A loss records whether the server was alone when it counted as recovered.
Still open, with no fix tried: a replica that is added at the very start which notices the loss counts as one that was always there, so the lost room is 404.
`replica-that-comes-with-a-loss-hides-no-room`, in `tools/known-issues`, is expected to fail.

**Test.** `catching_up::an_old_folder_denies_no_room_that_came_later_until_its_loss_is_accepted` and `a_new_replica_does_not_make_a_server_deny_a_room_that_it_lost_alone`.

**Cost.** A stored loss has a new field, which earlier versions ignore.
