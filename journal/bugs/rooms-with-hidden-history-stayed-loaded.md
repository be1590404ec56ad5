# Rooms with hidden history were never unloaded

**How it showed.** A server joined 220 rooms that each hid one earlier message from it. 192 stayed loaded, and a new room got 429.

**Found by.** A model that tested overload.

**Cause.** Any redacted copy counted as content that was still to be fetched.

**Fix.** Those that the history visibility hides from us no longer do.

**Test.** The scenario `rooms-with-hidden-history-are-unloaded`.

**Cost.** None known. A room that lacks a content which nobody has any more still stays loaded.
