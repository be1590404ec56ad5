# `resolve` and `import` passed over a part of a file, and exited with 0

**How it showed.** A crash had left an export with more than 1 MiB of zeros in place of its last events. Another file had events a line, and then an answer to `/backfill`.
`resolve` called a state without the last ban `current`, and `import` exited with 0. Only a warning hinted at it.

**Found by.** A tester of the operator's tools.

**Cause.** A line [counted as unreadable](a-cut-file-was-called-current.md) only if it was no JSON and within the limit for a line. A file's first line decides how all of it is read.

**Fix.** A line that is too long counts too, if it begins with `{` or with zeros. So does a list, or an object without a `sender`, that has a `"sender"` somewhere inside.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_file_with_a_long_tail_of_zeros_or_a_response_among_its_lines_is_incomplete`.

**Cost.** An invalid event of more than 1 MiB makes a file incomplete. A response among lines of events is still not read: give it as a file of its own.
