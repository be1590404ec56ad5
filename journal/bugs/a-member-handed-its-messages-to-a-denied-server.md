# A member handed its messages to a server that the ACL denies

**How it showed.** Ten seconds after the ACL, its former contact got four of five.

**Found by.** A model that tested [the second opinion](one-notary-s-word-decides.md), which had caused it.

**Cause.** A second resident needed only a joined user.

**Fix.** The member also proves the ACL, and heeds an unmerged removal of that user.

**Test.** The scenario `denied-server-gets-no-message-of-a-member`.

**Cost.** One more entry in that proof.
