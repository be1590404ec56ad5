# Checking signatures, singly and in batches

**The problem.** A signature takes about 45 µs and parsing its event 4. Residents must check each one exactly as
libsodium does. A verifier of a whole history needs only authorship, and must get it for a fraction of that.

**The decision.** Single checks use ed25519-dalek's `verify` with two extra checks on bytes, which gives libsodium's verdicts. A
history's signatures are checked in batches of our own, at a quarter of the cost.

Commit `5a0318a` holds all the variants that we measured:

    cargo run --release -p roomstate-event --example costs

65,536 joins from 4,000 servers, server *n* with a share of about 1/*n*. One core of a busy machine, so the best of
three passes is given, for two runs. Rows marked * start from the event, and include writing the signed JSON and
finding the key, about 1 µs.

| Singly, µs | Run 1 | Run 2 |
|---|---|---|
| dalek's `verify_strict` | 47.8 | 51.8 |
| The same rule without decompressing R, by hand | 46.1 | 48.1 |
| **The same through dalek's `verify`, with the small-order checks on bytes** | | **42.9** |
| A 30 KB table for each key, all built already | 32.8 | 36.8 |
| The same, in the pass that builds them | 98.6 | 138.6 |

| In batches of | Ours*, run 1 | run 2 | `ed25519-zebra`, run 1 | run 2 |
|---|---|---|---|---|
| 64 | 21.1 | 21.1 | 21.6 | 20.8 |
| 1,024 | 13.9 | 13.4 | 13.5 | 13.5 |
| 4,096 | 12.2 | 16.6 | | |
| 16,384 | 11.1 | 13.5 | 10.3 | 10.5 |
| 65,536 (ours as four of 16,384) | 11.1 | 10.8 | 9.9 | 9.6 |

**Singly: dalek's `verify` and two checks.** `verify_strict` decompresses R (4.4 µs) only to see whether its order
is small. There are eight such points, and `verify` accepts only canonical encodings, so comparing bytes does the
same; the key's order is checked once, when it is read. On ed25519-speccheck's twelve cases this accepts only
number 3, as libsodium does. The gain is those 4.4 µs; the rest of the gap in run 2 is noise.

Tables would save a further 15 to 25%, but cost about a millisecond and 30 KB for each key, so they would need a
cache of busy keys shared between threads. Signatures already run on every core. Not built.

Forcing curve25519-dalek's AVX-512 backend (`--cfg curve25519_dalek_backend="avx512"`) gave 45.2 µs for
`verify_strict` and 9.9 for batches of 16,384. That is within the spread between runs, so builds stay plain.

**Batches: our own, on curve25519-dalek.** We expected it to beat zebra, and it does not: they do the same sum, and
once the 1 µs is allowed for they are level. It stays because the weights must come from a hash of the batch (a
verifier has no I/O, so no random numbers) and zebra does not show its per-signature hashes, so every message would
be hashed twice. Zebra also accepts keys of small order, for which anyone can sign, so it would need a wrapper anyway.

A batch costs **a quarter** of single checks. 4.4 of its 11 µs are decompressing R, which no batch size reduces.
Zebra's figures show 0.4 to 0.9 µs still to gain past 16,384, for four times the 4 MB that a batch holds, so a batch
settles itself at that size. Origin notes remain the way to do much better.
