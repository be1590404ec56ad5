# A reload turned the current state into an earlier one

**How it showed.** The newest event had got a child meanwhile.

**Found by.** A model that tested the inspector in a browser.

**Cause.** The choice was not in the page's address.

**Fix.** It is written there.

**Test.** "a reload shows a ban that the file has gained, in the same view", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
