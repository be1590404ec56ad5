# A server that stood in for a member could never send again once its contact was gone

**How it showed.** Its witnesses did not hold the room, so it had become a resident. The servers that had taken its join were shut down. Every send got 429, although it was
in step with a resident that had joined later.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Its acknowledgement waited](a-server-that-asked-to-be-a-member-lost-an-event.md) for a witness or for one of the join's contacts, and that list never changes.

**Fix.** If none of those saves the event, it asks up to eight other residents.

**Test.** `sending::a_server_that_was_meant_to_be_a_member_goes_on_sending_when_its_contact_is_gone`.

**Cost.** Such a send first waits for the contacts, for 10 seconds if they neither answer nor refuse. The resident is believed as a contact is, and the answer still says `copies: 0`.
