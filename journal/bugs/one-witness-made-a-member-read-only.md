# One witness of three made a member read-only, and spoilt joins

**How it showed.** A witness published the other witnesses' public keys under its own key ID, or showed the member another key than the
feeder. The member got no more events, and joins fell back to the whole history.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** So that two names on one key count once, every key under a signature's ID was marked as used, and not only the one that verified
it. And the feeder never learnt that the member could not use a signature.

**Fix.** Only the verifying key is marked, for the sender too. A member leaves a witness whose signature was unusable out of its next
request to that feeder.

**Test.** `witnesses::publishing_the_keys_of_others_takes_nothing_from_them` and
`residents::tests::a_feeder_is_not_told_of_a_witness_whose_signature_was_unusable_while_others_are_left`.

**Cost.** None.
