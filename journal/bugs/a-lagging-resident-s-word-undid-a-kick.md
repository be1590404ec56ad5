# A lagging resident's word undid a kick

**How it showed.** A contact takes a user's join, the request fails, and the contact kicks the user while it is cut off from another resident. The user's server joins again, unasked.

**Found by.** A model that attacked the fix.

**Cause.** `is_unverified_taken` let any yes win, also that of a resident which had not heard of the kick. This came with the fix for wiped contacts.

**Fix.** For each signed join, the first server that answers decides. The contacts come first.

**Test.** The scenario `failed-join-undoes-no-kick-on-a-lagging-resident-s-word`, which failed before the fix.

**Cost.** A lagging contact's no now outweighs another resident's yes. By reading, a lagging or lying resident still decides while the contacts are silent.
