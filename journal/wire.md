# The wire: round trips, keys, and where gossip runs

**The problem.** A verified join starts from no connections, at round trips of up to 230 ms, with a second to spend.
That is four round trips. Everything in `crates/federation` was chosen by counting them.

**The decision.** A server sends its notarised key along with its requests, a join's requests use QUIC, and gossip runs over the
federation port.

## What one request costs

Measured once, with the nodes of `crates/federation/tests/wire.rs` behind a proxy that added 200 ms to the round
trip, TCP's handshake included. The few lines that added the delay were not kept.

| One signed request | Time | Round trips |
|---|---|---|
| Cold, and the receiver does not know our key | 1,223 ms | 6: TCP, TLS, request, and the same again for the key |
| Cold, with our notary-signed key stapled | 611 ms | 3 |
| On an open connection | 202 ms | 1 |

Half of a cold request is the receiver fetching the sender's key, which a newcomer's contact never has. So a server
asks its notary for its own key document at start, and sends it in a header. That is sound because the receiver
believes the notary's signature, not the sender. It helps only if the two share a notary.

The client is written on hyper's connections, not on reqwest, for three things: connecting ahead of a request, one
connection attempt shared by all who wait, and a second connection for bulk, so that a join never queues in TCP
behind a chunk.

## QUIC

Stage 1 was four round trips over TCP, so 920 ms at the longest distance before any work. QUIC joins the two handshakes.
Measured once, through a UDP relay that added 200 ms and was not kept either:

| Answer | Cold | On an open connection |
|---|---|---|
| 100 bytes | **412 ms**, against 611 over TCP | 202 ms |
| 30 KB | 421 ms | 220 ms |
| 100 KB | 478 ms | 272 ms |

The rest is pacing, which spreads a window over a round trip; that is why the initial window is 256 KiB. It is far above
what the RFC advises, and has not been tried on a lossy or narrow link. A certificate chain of over about 3 KB should
cost the round trip again, since a server may send only three times what an unproven address has sent.

Only the join's requests use it. A killed peer resets a TCP connection at once, but leaves a QUIC one silent for 4 s,
which copies and comparisons should not have to wait out. `federation.quic = false` gives the other side of the comparison.

## Gossip on the federation port

The plan was libp2p's own TCP port, with addresses exchanged over the federation API. Reasoning alone, with nothing
measured, led to an HTTP upgrade on the federation port instead:

- In one shared mesh, any connected peer can subscribe to any topic, and gossipsub's subscription filter is not told
  who is asking. "Only servers in the room" needs a check for each link, and so a mesh for each room.
- The upgrade is a signed request over TLS, so both ends know each other's server name. No second identity, no Noise
  handshake, no address to learn or to forge.
- One function opens every TCP connection. The proxy and the refusal of private addresses then cover gossip for free.

The price is connections for each room and not for each peer, hence `limits.gossip_rooms`.

## Keys must travel

192 servers that each joined a user at the same moment, with no notaries, made the lab's proxy run out of its 20,000
file descriptors. By count, each server has to fetch 191 keys over 191 connections. With two notaries, and the signed
document inside the gossip message of a server's first event, the same run went through, and settled at 35
connections a server ([spread.md](spread.md)).

## Synapse

`roomstate-lab interop` passed at its first run against Synapse 1.167, in versions 10, 11 and 12: join to equal whole
states in 270 to 480 ms for 69 entries. One server in each room is killed before Synapse starts, so its key has to come
from our notary endpoint, and a later roomstate server has to get it back from Synapse's.

Synapse wants a notary's document to be signed by the key's own server too. So a notary cannot vouch for a key that it
only has pinned. Racing Synapse on a *generated* room will need documents made from the generator's keys.
