# One server's 404 outweighed residents that were catching up

**How it showed.** A client's join of a live room got 404. One former resident had said that it was no longer in the room, and the others were down or gave 503.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73133.

**Cause.** `all_failed` in `matrix/src/answers.rs` passed on any refusal before it thought of a 502.

**Fix.** A 404 counts only if every server has refused for good. Otherwise the answer is 502, with the retry hint of those that gave one.

**Test.** `answers::tests::one_server_s_404_counts_only_if_no_other_may_have_the_room`.

**Cost.** A room that is gone gives 502 while one of its former servers is dead.
