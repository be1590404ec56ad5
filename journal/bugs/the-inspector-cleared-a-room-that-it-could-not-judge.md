# The inspector gave an all-clear for a room that it could not judge

**How it showed.** A file lacked one event, so 42 could not be judged. The page said in green that no entry had gone backwards, and showed an old state as current.

**Found by.** A model that tested the inspector in a browser.

**Cause.** An empty list was taken for a clean room.

**Fix.** `resets` says `incomplete`, and the page is green only without that. The current state says how many events it leaves out.

**Test.** "a file that lacks an event gets no all-clear", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
