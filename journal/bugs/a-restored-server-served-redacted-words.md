# A restored server served redacted words before it had caught up

**How it showed.** A server was restored from a backup that lacked a redaction, while its replica was down. It named the loss, and gave the words at `events`, `entry?at=` and `entries?events=true&at=`.

**Found by.** A tester of the core. A tester of the fix found the words in `graph` and `explain` too.

**Cause.** Answers at a given event needed no guard, because that state never changes. The content of its events does.

**Fix.** Those three, `graph`, `search`, `resets` and `explain` give 503 while the room has a known loss and is not serving. Hashes, event IDs and redacted copies are still given. A folder that was put back with its `age_notes` knows of no loss until a replica has answered, and other servers can still fetch the events.

**Test.** `restoring::a_restored_server_gives_no_content_before_it_has_its_redactions_back`.

**Cost.** Content is unavailable for that time, but for `export?partial=true`.
