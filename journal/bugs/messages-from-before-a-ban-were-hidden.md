# Timelines left out what a user had said before its ban, and a member ignored that user's redactions

**How it showed.** On one server and without a fault, a user said 20 things and was banned 600 events later. A client that followed from an older token got none of them, nor did `messages`, and nothing said `limited`.
After a heal, a resident's timeline also lacked five messages from before a kick on the far branch. And a member that had been down went on giving a redacted message, because the redaction's sender had been banned since.

**Found by.** A tester of the core and a tester of the clients, independently.

**Cause.** A frame shows a banned user's message only if the path to the ban lies in that frame. [The exact rule](backdated-messages-of-a-kicked-user-were-shown.md) was applied afterwards, but could only hide more.

**Fix.** The exact rule decides both ways. A resident takes its answer from `Present::forbidden`. A page names the messages of banned users among those that it cannot settle, and the member asks its witnesses.

**Test.** In `evading`: `a_resident_shows_what_a_user_has_said_long_before_its_ban`, `a_kick_on_a_far_branch_hides_none_of_the_messages_that_it_descends_from` and
`a_member_shows_and_obeys_what_a_user_has_sent_in_a_gap_before_its_ban`.

**Cost.** A member asks its witnesses one more question for each banned user who has spoken in a page, and that page waits for them. A ban no longer takes a user's earlier messages out of old pages: that needs redactions, as elsewhere in Matrix.
Frames keep their format. What a member has already stored as hidden stays so in its timeline.
