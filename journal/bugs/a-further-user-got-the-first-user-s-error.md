# A further user's join ended with the first user's error

**How it showed.** A member's first user had been kicked, and its second asked for `until: resident`. The answer ended at `whole_state` with an error about the first, although the server became a resident.

**Found by.** A tester of the clients and connectors.

**Cause.** The first user's join is withdrawn just before the last stage. That ended the stream, and its error was copied.

**Fix.** Once the room is fetched, a further user's stream overlooks that the first has left or was removed.

**Test.** `member_joins::a_further_user_gets_to_the_last_stage_although_the_first_was_kicked`.

**Cost.** None.
