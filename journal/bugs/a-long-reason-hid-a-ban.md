# A long reason left a ban's value blank in the inspector

**How it showed.** The reason had 1,200 characters.

**Found by.** A model that tested the inspector in a browser.

**Cause.** Content over 1 KiB was left out whole.

**Fix.** Its `membership` is kept.

**Test.** "a reload shows a ban that the file has gained", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
