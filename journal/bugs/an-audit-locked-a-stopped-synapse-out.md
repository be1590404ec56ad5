# Reading a stopped Synapse's SQLite file could lock Synapse out

**How it showed.** `audit` left `homeserver.db-wal` and `homeserver.db-shm` behind. If another user than Synapse's had run
it, the file's owner then got `attempt to write a readonly database`. A user who could not write to the folder could not
read the database at all.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** SQLite makes both files even for a connection that only reads, and such a connection cannot remove them.

**Fix.** A file that uses a write-ahead log and has none is opened as immutable. Before each room it is opened again if
Synapse has started since. If Synapse starts while a room is being read, that reading is discarded with an error.

**Test.** `crates/cli/tests/real_rooms/databases.rs`:
`nothing_is_left_beside_a_stopped_synapse_s_file_and_a_started_one_s_log_is_read`.

**Cost.** A command during which Synapse starts may have to be run again.
