# A kicked member told an invited user that it had left

**How it showed.** One user left, a second invited it, and the second was kicked. The first lost its invite on the member alone.

**Found by.** A model that tested the clients.

**Cause.** The witnesses name the end of each user's stay. The member took the resolution of all those for its last state, although one descended from the other, and that reset the invite.

**Fix.** It drops the ancestors from every such list, and not only between the lists of different witnesses.

**Test.** The scenario `invite-outlasts-the-kick-of-its-member`.

**Cost.** A question to the witnesses for each further user who has left.
