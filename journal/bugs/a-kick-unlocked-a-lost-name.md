# A kick unlocked the stranger who had registered a lost name

**How it showed.** On a member, the new account was locked after its join. Once the room's owner had kicked the name, the stranger read the private room.

**Found by.** A model that tested the latest fixes.

**Cause.** [The search](a-new-account-inherited-a-lost-one-s-rooms.md) stored which rooms were cleared, but not the lock. A membership that had ended counted as cleared.

**Fix.** The lock is stored with the account. A room that cannot tell is not cleared, so it is searched once it can.

**Test.** The scenario `kick-unlocks-no-account-with-a-lost-name`.

**Cost.** One more write for each locked account.

## Kicked before the first search

A membership that had ended was not searched, and its room was shown all the same. It is now searched from its last readable state, when that room is first read or synced. While residents do not answer, nothing of that room is shown, and the account's other rooms work.
The test is `lost-name-that-is-kicked-before-its-first-use-reads-nothing`.
