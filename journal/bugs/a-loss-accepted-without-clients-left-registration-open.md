# A loss that was accepted without the `[client]` settings left the old registration token valid

**How it showed.** After the next ordinary start, the old token registered a lost account's name.

**Found by.** A model that tested the operator's tools.

**Cause.** Only the token of that very run was retired.

**Fix.** The server stores the hash of each token that it has run with, and an acceptance retires them all. That list may have gone with the disk, so if no token is set, the next one is retired too.

**Test.** The scenario `loss-accepted-without-clients-closes-registration`.

**Cost.** After such an acceptance the first token is refused even if it is new. The refusal says to set another.
