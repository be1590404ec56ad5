# Redactions that erase

**The problem.** Redactions were a filter on three of Matrix's endpoints. Every other path gave the whole event, so a server that
joined after a redaction received the message, and nothing ever left the disk.

**The decision.** The room overwrites the target's record with its redacted copy. No reader knows of redactions, so a
new endpoint cannot forget them. A second later the write-ahead log is emptied.

## Where to erase

A filter on each path would have kept the content for a moderator's second thoughts, as Synapse does for a week. But a
dozen paths read events, and a backup copies raw pages, which no filter reaches. That option was not built. The price of
erasing is that a redaction cannot be undone.

Each judgement is a record in the room's log, not a row beside it. A repair keeps a prefix of the log, so judgements and
events stay in step. Three caches hold packed events, and are dropped after an erasure. One of them, the partial state
for `send_join`, was found only by reading.

## Which redactions count

The plan was to run the soft-failure check against the present state. That is right for a server that hears of each event
as it happens. But one that catches up, or imports a room, judges a thousand events at once, and would ignore every
redaction by a moderator who has since left.

So each entry of the present state is traced back through its `auth_events` to the one that had arrived before the
redaction. It objects only if the redaction does not build on it. The test gives one server the events one by one and
another all at once, and requires the same outcome.

## Getting it off the disk: a wrong guess

`secure_delete` zeroes what SQLite frees. I expected it to miss the old cells that a rebuilt page keeps in its unused
middle, and wrote a scrubber that walked the file and zeroed those, in paced slices (commit `7f41b9e`). Its test was to
show first that SQLite alone left something, and could not.

| 30,000 records, one in 20 secret; 20,000 others deleted at random; then the secrets overwritten | Remains in the file |
|---|---|
| SQLite 3.40.1, through Python | 7, of 1,544 secrets |
| SQLite 3.55.0, which we bundle | 0, of 1,500 |

The newer `rebuildPage` zeroes that gap itself. The scrubber went in the next commit, and with it a pass over 650 MB for each
burst of redactions in the largest room. The test stays in `store/tests/logs.rs`, in case SQLite changes again.
Files of store format 1 were written without `secure_delete`, so they are rewritten once.
