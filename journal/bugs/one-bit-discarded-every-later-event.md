# One flipped bit discarded every intact event after it

**How it showed.** On a server without replicas a bit flipped in an early message. With that one event posted again, none of the 300 later ones was there. A second damage overwrote the file that still had them. After a bit in a write-ahead log, the later commits were nowhere in the folder.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The salvage stopped at the first bad record, since later ones name their parents by position. Only one damaged file was kept, and SQLite truncates a damaged log when it opens the database.

**Fix.** The salvage reads around what is damaged. It works out which event each position meant, and checks each guess against the event's ID. The later events are inserted anew, and wait if they descend from a lost one. Up to four versions of a file are kept in `damaged/`, and so is a write-ahead log that has lost commits. Two later fixes completed this, for [write-ahead logs and lost pages](damage-cost-the-rows-behind-it.md) and for [the event after a lost page](a-lost-page-cost-the-next-event.md).

**Test.** In `salvaging`: `a_flipped_bit_costs_one_event_and_a_second_one_does_not_replace_the_first_file`, `a_lost_page_costs_only_its_own_events` and `a_damaged_write_ahead_log_is_kept_and_costs_no_later_event`.

**Cost.** A repair reads the log three times, and resolves the later events again. `damaged/` can take four times the space. A write-ahead log that a crash has left is read once more at the start.
