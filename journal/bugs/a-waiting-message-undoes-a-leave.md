# A waiting message resolves after its server's ban, and undoes the leave of another of its users

**How it showed.** A server's second user had joined a room while that was public. After it was closed, that user changed its join, citing the old rule, and left with an early timestamp. The first user sent a merge of that
leave with a withheld message from before it, which was acknowledged. The moderator saw one joined user, and banned it. When the withheld message came, the resolution put the leave before the join, and the server read new messages.

**Cause.** This is a state reset that Matrix's resolution prescribes. An acknowledged event is kept, so a server can choose when it happens. [Only joins are judged again](a-waiting-join-outlasts-a-ban.md) when they wake.

**Fix.** None. These were weighed, and none has been built:

- *Withhold the acknowledgement from a server that has former users.* The second user's events can be signed first and delivered last, so nothing shows when the message comes.
- *Keep the message, but do not resolve it.* Two servers with the same events would then answer differently.
- *Let no join count for reading if its user's leave descends from it.* An honest server that a reset has put back in would be joined in every state, and be refused for good.
- *Acknowledge no event that has to wait, and drop it as it wakes if its deliverer has been removed.* That should close it, and is left to try. Every message that overtakes its parent or its key would then have to come again.

A ban of the former user holds, as does an ACL.

**Test.** `waiting-message-brings-no-user-back-after-a-ban`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
