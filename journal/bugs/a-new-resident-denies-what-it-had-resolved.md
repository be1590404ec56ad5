# A new resident denied an event whose state it had given as a member

**How it showed.** A member gave the state at an event that was not in its feed, on its witnesses' word. It then fetched the room from a resident that lagged, and answered 404 for that event.
The `next` link of a page of entries at that event was 404 too.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The handover waited for the feed's heads, and not for what the member was asked about. [The list of such events](a-new-resident-gave-a-link-that-it-could-not-serve.md) served only `history` links.

**Fix.** While the room lacks a listed event, the membership goes on answering for it: its state, its entries, its `history` and the event itself. That holds after a restart too. If the witnesses are out of reach, the answer is 503.

**Test.** `member_joins::the_answers_and_links_of_a_member_hold_while_it_lacks_the_event_as_a_resident`.

**Cost.** On a server that was once a member of the room, a question about named events takes one more turn in that room. A member lists the events that it is asked for, too.
