# A paused peer vanished from the list of peers

**How it showed.** The count fell, and stayed green.

**Found by.** A model that tested the inspector in a browser.

**Cause.** Only the residents that are recommended to others were asked, and a silent one is not.

**Fix.** The room's known residents are asked too.

**Test.** "neither a paused peer nor a paused server stays green", in `tools/inspector/all-clear.test.js`.

**Cost.** `status` waits for a silent resident's timeout.
