# After a move, a stranger took a lost account's invite

**How it showed.** A user was invited to a closed room, and its server was moved as events. Whoever registered that name could join, and read the history.

**Found by.** A model that tested the operator's tools.

**Cause.** A new account was checked only against the memberships that its name had sent.

**Fix.** An invite that is dated before the account opens no room. A held room refuses the join. Another server's room is known only after the join, and then gives that user nothing and takes nothing from it but its leave.
Locking the account, as for an older join, was not built: any server can invite any name under any date, and could then lock every new account.

**Test.** The scenarios `move-gives-no-stranger-an-invite` and `older-invite-opens-no-room-after-a-loss`.

**Cost.** On a server that has ever accepted a loss, somebody who is invited before registering has to decline, and needs a new invite. So does one whose inviter's clock is further behind than the account is old. The old invite's preview is still shown.

## A space's membership

The same model then showed a stranger entering a restricted room, because the lost account was in its space. The space would have locked the new account, which never opened it.
A stay that has begun with a restricted join now counts only if one of the rooms that the join rules allow has cleared the account. So a room clears an account only once that has joined it.
The scenario is `move-gives-no-stranger-the-rooms-of-a-space`. If the join rules drop that space before the room is first read, its user needs an invite.
