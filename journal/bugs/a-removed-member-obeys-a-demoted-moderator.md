# A removed member's last page can show a kicked user's message, and obey a demoted moderator

**How it showed.** A member was banned on a branch that lacked a kick and a demotion. It showed a message there by the kicked user, who had since knocked, and
erased a message for the demoted moderator. A resident did neither.

**Cause.** By reading: [its last pages](a-removed-member-showed-a-banned-users-messages.md) go by the newest membership in its timeline, where a knock or an
invite hides the kick. Redactions go by the power levels at the removal.

**Fix.** None has been tried yet. Every membership but a join should hide.

**Test.** The scenario `removed-member-judges-its-last-page-as-a-resident-does`, which is expected to fail.

**Cost.** None.
