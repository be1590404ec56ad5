# A message that came blank came blank a second time

**How it showed.** A member's client got a message without content, and later once more without content.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The member had fetched it whole and appended it again, and a redaction erased that copy before the client read it.

**Fix.** The second entry is marked as a repeat, and is hidden once it has no content. The fault checker no longer excuses the case.

**Test.** `timeline::tests::an_event_that_came_blank_does_not_come_blank_again`.

**Cost.** A client that reads late now gets the blank copy too, before the whole one.
