# An answer that was being read slowly was cut off as idle

**How it showed.** A stream of 20 MB that was read at 180 kB/s ended after 15 MB. Beside 1,600 long polls, a backup that was read at 500 kB/s ended after 5 MB.

**Found by.** A model that tested overload.

**Cause.** A connection counted as active only when its body was polled. An answer to a caller without an address was handed over in one piece, and so never polled again. And in a crowd one idle second was enough, while a socket's buffer takes longer than that to drain.

**Fix.** Every answer is handed over in pieces. In a crowd, a connection with an answer under way, or with a write that waits, gets 15 seconds.

**Test.** The scenarios `steady-reader-gets-its-whole-answer` and `long-polls-cut-no-backup`.

**Cost.** In a crowd, a caller that reads nothing keeps its place for 15 seconds.
