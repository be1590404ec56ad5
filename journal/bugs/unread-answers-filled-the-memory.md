# Answers that a stranger did not read took memory without a bound

**How it showed.** 118 KiB of unsigned key queries over HTTP/2, on nine connections that read nothing, held a gigabyte.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The listener counted request bodies and running handlers. A finished answer waited in the connection's buffers, and counted for
nobody.

**Fix.** An answer of more than 1 KiB counts against its address until its last byte is written: 32 MiB for each address, and 256 MiB for
all. Past that the caller gets 429 in its place. An answer to a key query takes no further server's documents after 3 MiB.
It begins with the servers that have least: in the order of their names, a few with large documents crowded out the honest ones.

**Test.** `one_address_cannot_fill_the_memory_with_answers_that_it_does_not_read` and
`unread_answers_count_over_http2_and_over_quic_and_those_that_are_read_do_not` in `crates/federation/tests/limits.rs`.
For key queries, `a_key_answer_has_a_limit_and_heavy_servers_crowd_out_no_other`.

**Cost.** An address with 32 MiB of answers under way gets 429, also for a request that has been carried out. Every request between servers
is safe to repeat.
