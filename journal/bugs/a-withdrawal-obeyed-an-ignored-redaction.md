# A withdrawal obeyed a redaction that the server had rightly ignored

**How it showed.** A demoted moderator's backdated redaction was ignored beyond two gaps. After both assumptions were withdrawn, its target was erased.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** A redaction that had to wait was judged anew, while the demotion still waited.

**Fix.** Before a withdrawal the reach of each ignored redaction is stored by its ID, and no new judgement goes beyond it.

**Test.** The scenario `ignored-redaction-stays-ignored-after-a-withdrawal` in `tools/known-issues`.

**Cost.** A redaction that was ignored for a forged ban stays ignored.
