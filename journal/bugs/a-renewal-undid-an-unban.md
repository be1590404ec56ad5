# The renewal of a moderator's bans undid acknowledged unbans

**How it showed.** After a demotion, an unban and the join rule `invite` got 200 on the renewing server. It then banned that user again, and opened the room. A member undid 10 of 10 unbans.

**Found by.** A model that tested the connectors.

**Cause.** A renewal read the present entries once for a batch, and sent afterwards without looking again.

**Fix.** Each draft has [the condition](a-kick-beside-a-ban-lifted-it.md) that it replaces the entry which was read. If that has changed, the others go out, and another pass decides anew. A ban that a reset has dropped has no such condition, or its user could put it off by changing its name.

**Test.** The scenarios `renewal-undoes-no-later-change`, `member-s-renewal-undoes-no-unban` and `resident-s-renewal-undoes-no-unban`.

**Cost.** A further pass in that case.
