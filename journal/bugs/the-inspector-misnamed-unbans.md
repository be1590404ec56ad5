# The inspector misnamed unbans and changes of name, and found no waiting event by a short ID

**How it showed.** It said "removes", "joins" and "not the ID of any event".

**Found by.** A model that tested the inspector in a browser.

**Cause.** The verb came from the new membership alone, and the search went only through resolved events.

**Fix.** The graph says what a membership has replaced. The search goes on among waiting events.

**Test.** Two tests in `tools/inspector/all-clear.test.js`, and the auth chain in `inspect.test.js`, which had demanded "removes".

**Cost.** None.
