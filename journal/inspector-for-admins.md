# The inspector for admins

**The problem.** The inspector needed a server that held the whole room, which a Synapse's admin does not have. It was also hard
to read: its headline said "#35 gives way to #1", a partition ran off the screen, and a phone cut off each row's verb.

**The decision.** The same page and the same handlers now serve a dump or a database, and long straight runs of events are folded.
Explaining and browsing read a trait, `RoomView`, which a server's room and an offline reconstruction both have. Importing into a
temporary server would have needed less code, but a server wants a name and keys, and draws everything after a gap as waiting.

## Folding

The server folds, not the page: to fold a side of 25,000 events, the page would have to fetch them. The search for
nearby events used two sweeps and no index. Folding has to walk forwards too, so one sweep now builds lists of children,
12 bytes an event, which are dropped with the answer.

TARDIS folds runs of events with one parent and one child. In a busy room such a run ends every few events, at a fork
that is merged at once. So a run may contain forks that close within 16 events. Without that bound, a whole partition
would itself be one run, and its merge would vanish.

An auth chain with all its edges is unreadable, since every event cites the create event and the power levels. Edges
that others imply are left out.

## What the screenshots showed

The first test at a phone's width passed, on a room with two lanes. A screenshot of a generated room showed that its
lanes take 200 pixels, more than half of a phone. They now get 15% of the window, and the test has such a room. "That is
…" after the new sentence seemed to mean the winner, and now reads "The cause is".

A real answer to `/state` opened on a single row with no way on, and no state: its events are all outliers, and no edge
connects them. Every gap was such a dead end. The search now leaps to the next events in the room's order when the edges
run out.

## The verifier in the page

The installed Rust had no WebAssembly target. Debian's `rustc-web`, with `rust-web-src` and `-Zbuild-std`, builds the
verifier unchanged: 1.5 MB, in 2 minutes 26 seconds of processor time. It exports two functions around one buffer, so it
needs no `wasm-bindgen` and no matching command-line tool.

- **Committing the module** would put a binary into the repository that nobody can review, and that goes stale with each
  change of format.
- **Building it into the server** would make the ordinary build need the toolchain, or make two kinds of binary.
- **A setting that names the file** is what we chose.

The crate is a member of the workspace, so that an ordinary build notices when the verifier's API changes. The check
runs on the page's thread, because the page's policy allows no trusted type and so no worker. The test has it verify
both bases, and refuse a false hash, a changed byte and wrong keys.
