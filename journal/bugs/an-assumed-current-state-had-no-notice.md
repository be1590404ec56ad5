# The inspector showed an assumed current state without a notice

**How it showed.** The chosen event lay before the first gap.

**Found by.** A model that tested the inspector in a browser.

**Cause.** The notice was about the chosen event.

**Fix.** The page of the state says itself whether it is assumed.

**Test.** "an assumed current state says so", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
