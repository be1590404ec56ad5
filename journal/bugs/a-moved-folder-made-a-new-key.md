# A moved folder that was started too early retired its true key

**How it showed.** A server on default settings was moved as events, and started before its key was copied. It made a new key, and published the true one as retired.

**Found by.** A model that tested the operator's tools.

**Cause.** A folder on which no server had run always got a new key.

**Fix.** It does not start if its imports have brought a key of its own name. The error says where to put the key, or how to make a new one.

**Test.** The scenario `moved-folder-makes-no-key-in-place-of-the-true-one`.

**Cost.** A move that is meant to change the key takes `roomstate key`.
