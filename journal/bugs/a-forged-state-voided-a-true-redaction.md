# A forged demotion had a true redaction ignored for good

**How it showed.** It stayed ignored after the gap was filled and the assumption withdrawn.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** [Every such judgement was kept](a-withdrawal-obeyed-an-ignored-redaction.md), whatever it rested on.

**Fix.** One that rests only on entries with false signatures is not kept.

**Test.** The scenario `forged-state-voids-no-redaction` in `tools/known-issues`.

**Cost.** A forgery under an unknown key still passes for a true entry whose key is lost.
