# A member threw an acknowledged message away because another user's event was refused

**How it showed.** Ann and Bob of one member were both told 200. The feeder that had saved their messages was lost, and Ann had been kicked meanwhile. Bob's
message never reached the room, although the member's disk lasted.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Witnesses refused Ann's message, since it would soft-fail. The member then deleted it with all later events, acknowledged or not. A new join deleted
the outbox too.

**Fix.** An event that may have been acknowledged, or that a later one cites, is committed. A delivery says how many are, and a witness stores those even if
they soft-fail, as long as the member is in the room. A removed member keeps its acknowledged events, and offers them after its next join. The handover to a
resident keeps them too. Only an invalid event still takes later ones with it, and no honest witness acknowledges anything behind one.

**Test.** `sending::acknowledged_events_outlast_a_lost_copy_and_the_kick_of_one_sender` and
`sending::an_acknowledged_event_outlasts_a_lost_copy_and_a_new_join`.

**Cost.** `deliver` has a new field, and `server.db` a new table. A kicked user's message that another user's has come to cite now gets 200 and is stored as
soft-failed, as on any homeserver.
