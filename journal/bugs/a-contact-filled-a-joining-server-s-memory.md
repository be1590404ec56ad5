# A contact that was in no room took gigabytes of a joining server's memory

**How it showed.** 99 MiB of an invented history took a newcomer from 41 MiB to 4 GiB, and it would have read ten times as much. A fraud
proof of 49 MiB without a signature took 2.7 GiB.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Both were limited in bytes on the wire, but ten bytes can stand for an event and three for a trie node. No signature helps: a
liar can invent a whole room, or accuse its own other name.

**Fix.** A verifier estimates its memory as it goes, for events, their details and hints. A check of a history ends at
`limits.history_check_mib`. All checks together get twice that, and the largest gives way, also if it has stalled. Another server's fraud
proof may have 32 MiB, is refused before it would decode to more than 256 MiB, and waits for the one before it.
The estimate goes by what the rules keep. One by the length of contents let a member make an honest room too large with padding.

**Test.** `exhausting::a_history_is_given_up_when_its_check_takes_too_much_memory`, `the_largest_check_gives_way_although_it_has_stalled` in
`crates/node/src/join/history_memory.rs`, and `costly::a_fraud_proof_is_refused_before_its_few_bytes_unfold_into_much_memory`.
For the padding, `invites::a_history_counts_as_the_memory_that_the_rules_keep_of_it`.

**Cost.** A join without witnesses of a room with more than about 2.3 million events needs a higher `limits.history_check_mib`. The full room, of 2,216,895, fits into the default of 1,024 and not into 900. A newcomer
does not learn of a conviction whose proof is larger than about 20 MB. The resident that made it keeps it.
