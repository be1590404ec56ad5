# After a join through Synapse, a resident had a blank ACL and blank encryption, and handed them on

**How it showed.** Under `joined` or `invited` history visibility, Synapse's `backfill` redacts state events. The server became a
resident with empty contents for them, let a denied server join, and gave the blanks to other servers.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** `/state`, which Synapse does not redact, was read only for events that the rules need whole, and only missing events
were taken from it.

**Fix.** Before a join is complete, and after a comeback, the redacted copies in its state are replaced from `/state`. In the
background, a room whose present state has such copies asks a Matrix server for that state too, less and less often. That mends
rooms that were joined earlier. Obeyed redactions stay.

**Test.** `plain::a_join_is_unverified_until_the_state_that_a_backfill_redacts_has_its_content` and
`a_room_that_has_blank_state_from_an_earlier_run_gets_its_content`.

**Cost.** Such a join reads one whole state more. It stays `unverified` while no server gives that state, unless only memberships
are blank.
