# The ban of a local user who kept talking went out without the policy server's signature

**How it showed.** The target sent one message during each of the ban's two signings. The ban got 200, and was unsigned.

**Found by.** A model that tested the latest fixes.

**Cause.** A signed ban is made again if it would hide a message that came meanwhile. After two signings it [goes without](an-overtaken-event-went-out-unsigned.md).

**Fix.** While a restriction is being signed, the local messages that it may forbid wait, and are checked after it. The restriction waits for nothing new.

**Test.** The scenario `ban-of-a-talking-user-has-the-policy-server-s-signature`.

**Cost.** In a room with a policy server, all local messages wait while new power levels are signed.
