# One user's joins through a slow server stopped every room

**How it showed.** A user joined 280 rooms through a server that sent each history at a byte a second. No send in any other room was answered, and `/ready` said 200.

**Found by.** A model that tested overload.

**Cause.** Each check of a history waited for the network on one of the 256 blocking threads, which rooms need too. Each also kept a pool with a thread for every core.

**Fix.** A check is a future. `blocking::compute` polls it on a pool of its own whenever bytes have come, for at most 32 checks at once. One that waits has no thread.

**Test.** `blocking::tests::work_that_waits_holds_no_thread_and_no_turn`, and the scenario `slow-histories-stop-no-other-room`.

**Cost.** Checks that run side by side may start a pool for each step.
