# A file that broke off in the middle of a line was called current

**How it showed.** The last line of an export, a ban, was cut. `resolve` said `current` with nothing waiting, and all
commands exited with 0.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only lines with an event ID were counted as left out.

**Fix.** A line that begins with `{` or with zeros and is no JSON counts as one unreadable event, which is among those that
wait. Invalid events, other rooms' events and other text still do not count. The first fix looked only at a file's end,
and missed a cut line that a newline or another file followed.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_file_that_breaks_off_in_a_line_is_incomplete`.

**Cost.** None.
