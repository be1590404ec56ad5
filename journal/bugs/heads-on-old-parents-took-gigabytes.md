# Half a megabyte of events on old parents took hundreds of megabytes, and gigabytes in the full room

**How it showed.** Four members left joins on many different old parents. A server with a room of 660,000 events grew by 281 MiB in a
minute. In the full room it went from 511 MiB to 2 GiB, and to 4 GiB when a client asked for the current state.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The states of the newest 8,192 forward extremities stayed in memory however little they shared. The merge of all extremities then
copied those, and held all the others at once as well.

**Fix.** An extremity's state is not pinned if it lacks more than 32,768 of the present's entries, and only the 24 such states that were
used last outlast the recall of another. A merge of more than 20 states goes through them in the order in which they branched off, two at a
time, and lets go of those behind it.

**Test.** `heads_on_old_parents_are_not_kept_in_memory_and_merge_alike_beside_the_room` in `crates/resolve/tests/resolver/main.rs`.

**Cost.** An event on such an extremity has its state recalled first, and takes its turn like any on an ancient parent. The merge of all
extremities still needs memory for its conflict, which can be the whole room.
