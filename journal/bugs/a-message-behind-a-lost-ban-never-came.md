# A message that a losing ban had hidden never came in `/sync`

**How it showed.** A moderator banned a user while being demoted elsewhere. The user's message was hidden. The ban then lost, and
pages had the message, but no sync brought it.

**Found by.** A model that tested the client API.

**Cause.** A stream judges each event once, as it passes.

**Fix.** `Present::unhidden` finds the events that an earlier state hid by an entry which a later one has lost. `/sync` gives them
late, with `limited`, and so do the pages back to the earlier token. The room notes when its present lost such an entry, and
`timeline` says `limited` there.

**Test.** `tools/known-issues`: `message-is-synced-once-the-ban-that-hid-it-has-lost`.

**Cost.** A pass over the log whenever a restriction loses. A member server does not judge its stored events again.
