# A member's join stayed `verified` after its user's ban, if another user stayed

**How it showed.** 40 seconds after the timeline had shown the ban, the status had no `withdrawn`.

**Found by.** A model that followed up other models' leads.

**Cause.** A member's join was withdrawn only when the whole server was out.

**Fix.** `GET join` looks the user up in the member's state.

**Test.** The scenario `member-withdraws-a-banned-user-s-join` in `tools/known-issues`.

**Cost.** A proof if that entry is not at hand. Without one within a second, the stored status is given, as it always is in the server's overview.
