# The inspector cut the order of replay silently

**How it showed.** It showed 10 of 1,610 steps.

**Found by.** A model that tested the inspector in a browser.

**Cause.** Only the list of entries said that it was cut.

**Fix.** This list says so too.

**Test.** "a replay that is cut says so", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
