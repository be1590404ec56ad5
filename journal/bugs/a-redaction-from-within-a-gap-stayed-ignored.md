# A redaction from within a gap stayed ignored if its sender had left since

**How it showed.** A user redacted its message and left, both within a gap. The server crossed the gap, got the missing events, and had the assumption withdrawn. It still served the message.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** The assumed leave had a position before the redaction, so the redaction seemed to evade it. [That judgement outlasts a withdrawal](a-withdrawal-obeyed-an-ignored-redaction.md), as it must for a backdated one.

**Fix.** If an assumed or withdrawn event limits a redaction, the IDs of all that limit it are stored. Once each is found to descend from the redaction, that is judged again, as after catching up.
Judging all again at a withdrawal would obey a backdated redaction whose ban still waits.

**Test.** The scenario `redaction-within-a-gap-counts-once-it-is-filled`. `ignored-redaction-stays-ignored-after-a-withdrawal` guards the other side.

**Cost.** A row for each such redaction. The words are served until the assumption is withdrawn.
