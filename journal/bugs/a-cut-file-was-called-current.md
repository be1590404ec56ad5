# A file that broke off in the middle of a line was called current

**How it showed.** The last line of an export, a ban, was cut. `resolve` said `current` with nothing waiting, and all
commands exited with 0.

**Cause.** Only lines with an event ID were counted as left out.

**Fix.** A file of lines that ends with the beginning of a JSON object counts as one unreadable event, which is among
those that wait. Other bad lines still do not count.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_file_that_breaks_off_in_a_line_is_incomplete`.

**Cost.** None.
