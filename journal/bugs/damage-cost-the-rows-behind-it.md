# Damage to `server.db-wal`, or a lost page, cost the intact rows and events behind it

**How it showed.** On a server without replicas, a bit flipped in `server.db-wal`. The two events that were parked in later commits then gave 404. A lost page of a table likewise ended the salvage of all later rows, and a lost inner page took everything below it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The repair read through SQLite, which drops all that follows a bad frame, and reaches a page only through the pages above it.

**Fix.** One repair serves both kinds of file, and reads the pages itself. Each record and row has a checksum that covers its place, so whatever is intact on any page is kept. The newest version of each page counts, so later deletions hold. Where that version is damaged, the one before it is read too. That can bring back a row which was deleted on that page, so a room's deletion that is known to be undone is not carried out again, and [a remembered deletion holds](a-repair-brought-back-a-withdrawn-assumption.md). SQLite is asked how many commits it finds before it may touch the log, and the log goes only once the replacement is complete, so a crash during the repair loses nothing more.

**Test.** In the store's `damage.rs`: `the_commits_after_a_flipped_bit_in_the_server_s_log_count_deletions_included` and `a_lost_sector_costs_only_what_was_on_its_pages`.

**Cost.** A damaged log now leads to a whole repair, which needs space for a second copy of its database. After a crash, SQLite reads each log twice. The store depends on SQLite's file format, which is documented and stable.
