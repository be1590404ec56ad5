# One flipped bit discarded every intact event after it

**How it showed.** On a server without replicas a bit flipped in an early message. With that one event posted again, none of the 300 later ones was there. A second damage overwrote the file that still had them. After a bit in a write-ahead log, the later commits were nowhere in the folder.

**Cause.** The salvage stopped at the first bad record, since later ones name their parents by position. Only one damaged file was kept, and SQLite truncates a damaged log when it opens the database.

**Fix.** The salvage reads around what is damaged. It works out which event each position meant, and checks each guess against the event's ID. The later events are inserted anew, and wait if they descend from a lost one. An event whose parent's ID was on a lost page cannot be rebuilt, and stays only in `damaged/`. Up to four versions of a file are kept there, and so is a write-ahead log that has lost commits. The pages of a room's log are then applied to a copy of its file, from which the later events are salvaged in the same way. That is not done for `server.db`, whose later commits are a known loss, as before.

**Test.** In `salvaging`: `a_flipped_bit_costs_one_event_and_a_second_one_does_not_replace_the_first_file`, `a_lost_page_costs_its_events_and_the_next_one` and `a_damaged_write_ahead_log_is_kept_and_costs_no_later_event`.

**Cost.** A repair reads the log three times, and resolves the later events again. `damaged/` can take four times the space. A write-ahead log that a crash has left is read once more at the start.
