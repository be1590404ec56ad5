# An acknowledged message stayed with a banned witness, and was offered to no other

**How it showed.** With a threshold of one, a member was cut off with a witness whose user the other side banned. 100 seconds after the heal the room still lacked its
message.

**Found by.** A model that tested joins and members.

**Cause.** The member stopped offering an event once the operator's witnesses had signed for it. Only notaries were suspected of being out of the room.

**Fix.** That exception is gone. An event goes to the witnesses in turn until the heads lead to it.

**Test.** The scenario `event-that-a-banned-witness-has-saved-reaches-the-room` in `tools/known-issues`.

**Cost.** An event that stays unmerged for over five seconds is delivered again, with growing pauses.
