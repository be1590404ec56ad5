# Synapse dropped most of any backlog of over 100 events, redactions included

**How it showed.** While Synapse was down, our user sent 300 messages and a redaction. Synapse then lacked 182 to 194 of them, and went on showing the redacted text.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** We took Synapse's 200 for "it has the events". It means that they are in an inbox, and at 100 events of one room Synapse throws away all but the newest.

**Fix.** An event stays on a stored list until its receiver gives it by `GET /event`. At most 50 are in the inbox unchecked. All from the first lacking event on are sent again, since Synapse also shows the outliers that it makes around a hole. After 36 answered tries, about two hours, an event is given up and counted in the status.

**Test.** The scenarios `backlog-reaches-synapse`, `backlog-reaches-a-synapse-with-its-default-limits` in `tools/known-issues`. The tests in `crates/matrix/src/outbox`.

**Cost.** One request for each event and follower, one more commit before an event is sent, and a new table in the room's file. Synapse's rate limit slows a backlog.

**Options that lost,** by reading Synapse's source. Asking only for the last event fails because that is the one which a pruning keeps. Its forward extremities show ten events at most, and none that it has soft-failed.
