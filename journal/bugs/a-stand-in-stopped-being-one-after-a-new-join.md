# A server that stood in for a member stopped needing a second disk when its user joined again

**How it showed.** The user left, and joined without `until`, as every Matrix client does. Cut off, the server then acknowledged a message.

**Found by.** A model that tested the core.

**Cause.** The new join's goal came from its own request alone.

**Fix.** It inherits that the server was meant as a member, unless it asks for `resident`.

**Test.** The scenario `stand-in-stays-one-after-a-join-without-until`, and the table in `join::goal`.

**Cost.** None.
