# HTTP/2 within QUIC multiplied a connection's limits

**How it showed.** A stranger sent 1.8 MB on six connections, and the server held 233 MiB.

**Found by.** A model that tested the limits.

**Cause.** Each of a connection's 32 streams was served as a TCP connection is, with 256 requests and a buffer of 256 KiB.

**Fix.** A stream of QUIC has one request at a time, and 64 KiB.

**Test.** `http2_within_a_quic_stream_gets_one_request_at_a_time`.

**Cost.** None. Our own requests use one stream each.
