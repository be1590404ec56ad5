# A resident's damaged `server.db` kept redacted words

**How it showed.** With replicas, a message passes through `server.db` as a plan. That file's log was damaged, the loss accepted and the message redacted. Its words stayed in `damaged/server.db-wal`.

**Found by.** A tester of the operator's tools.

**Cause.** Only members removed the damaged copies of `server.db`. A room removed those of its own file alone.

**Fix.** A room that has obeyed a redaction removes both, once their loss is accepted.

**Test.** `damage::a_resident_s_damaged_records_go_once_their_loss_is_accepted_and_a_redaction_is_obeyed`.

**Cost.** On most servers such a copy now goes as soon as its loss is accepted, so copy it first if you want to keep it.
