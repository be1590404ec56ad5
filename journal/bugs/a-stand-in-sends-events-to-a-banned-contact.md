# A server that stands in for a member sends its new events to a contact that has been banned

**How it showed.** Its witness did not hold the room, so it had fetched the history. The only user of the server that it had joined through was then banned, and it held that ban.
Its next message went to the banned server whole, in a `deliver` request. So it did after a restart.

**Cause.** [Its acknowledgement waits](a-server-that-asked-to-be-a-member-lost-an-event.md) for a witness or for one of the join's contacts. `save_as_a_member_would` asks all of them,
and never checks that they may still read the room.

**Fix.** None has been tried. It should ask only servers that may read the event, by the rule that other deliveries follow.

**Test.** `stand-in-sends-a-banned-contact-nothing` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
