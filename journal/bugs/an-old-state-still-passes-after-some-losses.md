# After two kinds of known loss, an old state still passes for the present

**How it showed.** Nobody had accepted the loss, and the only resident with a lost ban was paused. A server gave the banned user as joined, with `caught_up: true`.

1. One of a pair was restored from a backup, and the other had lost that room's file.
2. `rooms/` was put back on both of a pair.

**Found by.** A tester of the fix for [replicas that vouched for each other](restored-replicas-vouched-for-each-other.md).

**Cause.** A replica said `has_lost` only with its list of rooms, and only for losses that name no room. So it counted as knowing the lost disk in a room that it had lost itself.

**Fix.** A replica says so with a room's forward extremities too, if the room is not whole there and a loss of it is neither accepted nor made good. That comes after the room has been read, which may be what
shows the loss. Nor does a posted create event make such a room whole.

A replica that cannot read the room says so in its 404. And a third replica that has no loss, but has never had the room whole, counted as knowing the lost disk. So once any replica is unaware, only one at which the room is whole ends the wait.

To wait whenever the room is whole at no replica would be simpler. But then a new room that is posted during an ordinary refill would wait for the operator.

**Test.** In `cli/tests/serve/vouching.rs`: `a_replica_that_has_lost_a_room_s_file_does_not_vouch_for_an_old_folder`, `replicas_whose_rooms_were_put_back_do_not_vouch_for_each_other`,
`a_replica_that_cannot_read_a_room_does_not_vouch_for_an_old_folder` and `a_third_replica_that_never_had_the_room_does_not_vouch_for_two_old_folders`.

**Cost.** Such a room waits for another resident, or for `accept-loss`. So does one that is posted during a refill, while another replica is new or has a loss too. A server whose whole folder was lost, while each replica had lost some room, denies no room until its loss is accepted.
