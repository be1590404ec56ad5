# Connecting where UDP is blocked, certificates are long, or IPv4 is missing

**The problem.** The join's two round trips were measured among servers that all had QUIC, a certificate of 0.4 KB, and IPv4. No other homeserver has our QUIC, and a reverse proxy does not pass it.
TCP began 250 ms after QUIC, so each such connection cost that much. A Synapse's room of 200 servers, whose keys are fetched 16 at a time, took 4.4 s to join in place of 0.6 s.

## UDP is closed or filtered

The head start had a reason: a popular witness is late when it is busy, and a second handshake for each caller would sink it. A caller cannot tell a late server from a filtered port.

| Option | Why not |
|---|---|
| Begin TCP when the system reports a closed port | A filtered port reports nothing |
| Remember who has no QUIC | A newcomer meets each server once |
| TCP at once for keys alone | A contact or a witness behind a proxy still costs 250 ms |
| Connect TCP at once, and begin TLS unless QUIC has answered by then | The kernel answers TCP sooner than any server answers QUIC. It needs a grace period, which is a wait again, and a busy server misses it |
| **Begin both at once, and let the server hold TLS back** | |

The server is the one that knows whether UDP gets through. The caller chooses the ID of its QUIC attempt, and repeats it as a protocol name in its first TLS message, which other programs pass over.
A listener that has taken that attempt on leaves the message unanswered for 250 ms, and the caller hangs up once QUIC is done. Where the last attempt at an address has worked, TCP still begins 250 ms later,
so a witness's regular callers open no TCP connection at all.

**Cost.** A server with QUIC accepts one TCP connection for each new caller, and reads one message from it. That has not been measured on a popular witness.
If UDP gets through only towards the server, or has stopped since the last connection, one connection still waits for 250 ms.

| On loopback, on a busy machine | Before | After |
|---|---|---|
| A verified join whose contact and witness have no QUIC, the median of five | 290 ms | 66 ms |
| Becoming a resident of a Synapse's room with 200 stand-ins, three runs side by side | 4.2, 4.7 and 4.4 s | 1.7, 1.4 and 1.5 s |
| Finding that a server refuses connections | 250 ms | no wait |

## Long certificate chains

QUIC lets a server send three times what it has received, until the caller's address is proven. One packet pays for about 3.2 KB, and a public chain of three RSA certificates is longer.
The caller now pads its first TLS message with protocol names that mean nothing, so that it takes two packets. The server needs both before it answers, so the order of their arrival does not matter.

| Round trips to the first answer, with a chain of | 0.4 KB | 3.4 KB | 4.2 KB | 6 KB |
|---|---|---|---|---|
| Before | 2 | 3 | not counted | not counted |
| After | 2 | 2 | 2 | 2 |

Compressed certificates would need a further library, and keys and signatures do not compress. A larger first packet would not fit every path.
The price of two packets is that the first flight is lost twice as often, and TCP then wins.

## Only IPv6

QUIC tried only a name's first address, which was its IPv4 one, and TCP waited 250 ms for the second although the first had failed at once. Addresses to which the kernel has no route now come last,
and a failure begins the next attempt. NAT64's prefix was refused as private, and would have counted all of IPv4 as one address in every budget. An address under it is now judged as the IPv4 address in it.
A network's own NAT64 prefix is not discovered (RFC 7050), so its addresses pass for ordinary IPv6 ones, and no address is made up for a literal IPv4 name. No real NAT64 gateway was tried.

**Tests.** `federation/tests/networks.rs` runs with a clock that stands still, and counts flights of packets. `tools/known-issues/only_ipv6.py` has the addresses.
