# The inspector said that a malformed event cites the wrong auth events

**How it showed.** The first check had failed for the event's content.

**Found by.** A model that tested the inspector in a browser.

**Cause.** Its label named only half of that check.

**Fix.** The label names both.

**Test.** "a replay that is cut says so", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
