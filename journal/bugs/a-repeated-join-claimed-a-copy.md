# A repeated join claimed a copy that was never made

**How it showed.** A further user's join got 429 while the replica was out of reach. The same request then got 200 with `copies: 1`, and one lost disk took the join.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The retry found the user joined and skipped the send. It then reported the setting as the number of copies.

**Fix.** The join that was found is copied too. Every answer now takes `copies` from the placement that preceded it.

**Test.** `keeping::a_repeated_join_of_a_further_user_claims_only_the_copies_that_it_has`.

**Cost.** A further user's first join asks the replica twice.
