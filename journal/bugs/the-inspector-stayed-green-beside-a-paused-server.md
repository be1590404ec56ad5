# The inspector stayed green while its server was paused

**How it showed.** It said "ready" and "in agreement" for 70 s, and kept the badges after the server had ended.

**Found by.** A model that tested the inspector in a browser.

**Cause.** The request had no timeout, and a failure changed only the banner.

**Fix.** After five seconds, or any failure, it takes all badges away.

**Test.** "neither a paused peer nor a paused server stays green", in `tools/inspector/all-clear.test.js`.

**Cost.** None.
