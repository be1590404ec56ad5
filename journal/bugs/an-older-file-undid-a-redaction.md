# An older database under a newer write-ahead log undid a redaction

**How it showed.** A room's file was replaced by a copy from just before a redaction, and kept its `-wal`. The server was ready,
named no loss, and served the redacted message whole.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The judgement and the counts came from the newer log, and the target's record from the older file. Replacing a record
changes no count.

**Fix.** Loading a room erases again whatever its stored judgements cover.

**Test.** `redacting::an_older_file_under_a_newer_write_ahead_log_brings_no_content_back`.

**Cost.** Loading a room reads one record for each obeyed redaction.
