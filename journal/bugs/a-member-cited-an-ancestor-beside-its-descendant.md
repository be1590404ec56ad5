# A member cited an event beside its own descendant

**How it showed.** A member's message passed in a gap, and its next one cited both that and the heads. Such a merge puts all between them in conflict, and can reset a ban.

**Found by.** A model that read [the first fix](a-member-s-own-message-undid-its-ban.md).

**Cause.** That fix knew only the parents that the outbox names. Heads that had jumped further back were still cited, and so were entries that the outbox leads to. A restored join was cited beside its
ancestors, or not at all beside an outbox. And a page, or one resident's word, took events out of the outbox although the heads might not lead to them.

**Fix.** `member/parents.rs` chooses all parents. Once the heads have leapt, or an entry is to be cited, it asks the witnesses what leads to what. Only frames and witnesses empty the outbox of a running membership.

**Test.** The scenario `member-cites-no-event-of-its-own-that-has-passed-in-a-gap`. `member::parents` checks 2,000 random graphs.

**Cost.** Two questions to the witnesses for a send after a leap, if the outbox is not empty. It gets 503 while they lack the branch that the outbox builds on.

**What failed.** The scenario first looked for a reset ban. None showed, since the server that demotes a moderator sends its bans again.
