# A member stayed removed after the resolution had brought its user back

**How it showed.** A concurrent join rule or ban removed a member, and a later merge undid that. Every resident had its user joined, and two
minutes later the member still answered 403.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A removal ended the membership for good, although it is a state like any other.

**Fix.** Unless its own user has left, a removed member goes on asking its witnesses, and then follows again. Its join is reinstated. The
fault checker now also finds a cause for a withdrawal in the states that a resident has passed through.

**Test.** `member_joins::a_member_is_back_in_once_a_merge_has_brought_its_join_back`.

**Cost.** A removed member asks each witness once a minute, until its join is forgotten.
