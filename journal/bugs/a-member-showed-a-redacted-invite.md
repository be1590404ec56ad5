# A member showed the reason of a redacted invite

**How it showed.** A resident's clients got the invite stripped, and a member's got its reason.

**Found by.** A model that tested the clients.

**Cause.** The rules need an invite whole, and a member had one lookup of redactions for its store and for its users.

**Fix.** Users get a lookup of their own, which covers all but the create event, as on a resident.

**Test.** The scenario `member-strips-a-redacted-invite`.

**Cost.** None.
