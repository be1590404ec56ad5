# The test's flood over QUIC reached the limit of its address only by accident

**How it showed.** On a busy machine `floods_from_one_address_over_tcp_and_quic_keep_no_newcomer_from_its_witnesses` failed with "it never happened", while it waited
for the flood to get a further 429.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A QUIC connection carries 32 requests at once. So of the 400 requests on four connections the server saw 128, and an address may have 256. The others waited
in the clients. A tally of the answers showed a steady 1,100 refusals a second over TCP. Over QUIC there were none for the first 13 seconds, and then only bursts, after requests had timed out and
their clients had dialled again beside the old connections.

**Fix.** The same 400 requests go over 16 connections, so that all of them reach the server.

**Test.** The same one, with its limits unchanged. The flood over QUIC is three times as strong as it was.

**Cost.** None.
