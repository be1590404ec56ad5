# On a member, a client got 503 for ever for an event that nobody has

**How it showed.** `/event` asked for another try for 40 s, with all witnesses up.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** A witness that is asked to sign an event waits for it, and never denies it.

**Fix.** The member first asks whether its heads lead to the event, which witnesses answer at once.

**Test.** `tools/known-issues`: `member-denies-an-event-that-nobody-has`.

**Cost.** None.

## The local API

It answers for events beyond the member's heads too, so it still asks the witnesses to sign first. If that is in vain, it gives 404 on the same evidence, unless the member is stale, or has made or shown that event.
The test is `member-s-local-api-denies-an-event-that-nobody-has`. That 404 takes some seconds.
