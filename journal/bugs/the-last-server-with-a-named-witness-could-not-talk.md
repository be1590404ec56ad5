# The last server in a room could not talk, if its witness lacked the room

**How it showed.** It had asked to be a member, and had become a resident. Once the only other server had left, each send got 429.

**Found by.** A model that tested joins and members.

**Cause.** It waited for a second disk whenever witnesses were named, also if none of them could ever take the event.

**Fix.** It acknowledges alone if each witness and each other server says that it has no copy, or has left the room. Silence still makes it wait.

**Test.** The scenario `last-server-with-a-named-witness-can-talk`.

**Cost.** Such an event is on one disk, as the rest of that room is.
