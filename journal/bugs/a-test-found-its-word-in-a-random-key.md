# A test failed now and then because a random key contained its word

**How it showed.** `a_server_s_own_redacted_events_do_not_keep_honest_ones_blank` failed once in CI, and in 2 of 120 runs after that, although the server had all ten messages whole.

**Found by.** CI.

**Cause.** It waited for exactly ten events whose content contains `Hi`. The create event's content has a random key and nonce, which sometimes do.

**Fix.** It counts the events whose content is exactly that of the messages.

**Test.** That one, in `attacks/stripping.rs`.

**Cost.** None.
