# A server that stood in for a member gave every new event to its contact, also after that was banned

**How it showed.** A server had fetched the history because its witness did not hold the room. Its contact's only user was then banned, and the contact was
still sent each message whole.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Such a server has another one save each event](a-server-that-asked-to-be-a-member-lost-an-event.md). That fix asked the contacts of the join, and
never whether they are still in the room.

**Fix.** Apart from the operator's witnesses, only servers that may be shown whole events now are asked.

**Test.** `sending::a_server_that_was_meant_to_be_a_member_gives_no_event_to_a_contact_that_has_left`.

**Cost.** One more job in the room for each such send. If no other server is left in the room, sends get 429 until the operator joins with `until: resident`.
