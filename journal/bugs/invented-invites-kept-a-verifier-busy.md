# A history of invented third-party invites cost its verifier a thousand signature checks for each

**How it showed.** 280 KB that nobody had signed cost `roomstate verify` 41 seconds. Two such contacts kept a server with two cores from
joining through an honest third.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Each event was judged by its `auth_events` as it came, before its author was known, and in the thread pool that all checks share.
Nothing stopped that when the join had ended.

**Fix.** Third-party invites are judged once all IDs and authors hold, and before any segment is resolved. The whole check runs in its own
pool, and stops when nobody waits for it.

**Test.** `invites::a_history_s_invites_are_judged_only_once_all_its_events_have_their_authors`.

**Cost.** None.
