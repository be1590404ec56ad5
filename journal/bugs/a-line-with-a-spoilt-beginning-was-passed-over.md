# An event whose line had a spoilt beginning was passed over

**How it showed.** A file's last line, a ban, had lost its first bytes, or followed a byte order mark or a comma, or was a tail of 0xFF. `resolve` gave a state without the ban, and exited with 0 after a warning.

**Found by.** A tester of [the fix for long lines and responses](a-part-of-a-file-was-passed-over.md).

**Cause.** Only a line that began with `{`, `[` or a zero could count as unreadable.

**Fix.** Any other line counts if it has a `"sender"`, ends with `}` or is no UTF-8.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_file_with_a_line_whose_beginning_is_spoilt_is_incomplete`.

**Cost.** A line of a log that has got into the file and looks like that makes it incomplete. Other text is still passed over with a warning.
