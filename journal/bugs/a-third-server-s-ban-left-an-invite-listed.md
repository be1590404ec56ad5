# A ban from a third server left an invite listed

**How it showed.** One server invited a user, and another banned that user. The user's server held the ban, and `GET /invites` still listed the invite.

**Found by.** A tester of the clients and connectors.

**Cause.** Only a transaction from the inviting server took an invite back.

**Fix.** Before it lists them, a server looks its invites up in the present state of the rooms that it follows, and [leaves out](an-undone-kick-lost-an-invite.md) those that have been replaced. That covers every way by which a ban can come, and a restart.

**Test.** `inviting::a_ban_from_another_server_than_the_inviter_s_ends_an_invite`, for a resident and a member.

**Cost.** The list waits up to 2 seconds for those rooms, and a member asks a resident for the entries. If that takes longer, the invites stay for now. A member sees only a kick or a ban that cites the invite, or is dated after it.

**A server that is not in the room** cannot check a third server's power, and believing it would let anybody who has seen an invite delete it. It [asks the inviting server](ended-invites-come-back.md).
The test is `inviting::a_third_server_s_ban_ends_an_invite_of_a_server_that_is_not_in_the_room`.
