# Checking a stapled key without making the join wait

**Problem.** A stapled key document may be a thief's old one, so a server asks its notaries whether that key has been retired ([the bug](bugs/a-stapled-document-revived-a-retired-key.md)).
That look-up stood before the first answer at each contact and witness. It turned a cold join's 5 round trips into 9, and into 10 while a notary was cut off. It also had a hole:
the first notary's answer marked the key as checked, so a second request passed while the notary that knew better was still being asked.

**Decision.**

1. All requests under one key share one look-up, and only its end settles the key. `protocol::keys::hearsay_step` says whose answers it needs.
2. `make_join` in a public room does not wait for it. Any stranger could have that template. The join itself waits, but a round trip has passed by then.
3. Notaries answer the look-up from what they hold. If none holds a document, the key's own server is asked.
4. A notary that has been late, and then does not give its own key document within a second either, is not waited for. It is asked again with a backoff of up to a minute, until it answers once.

**Measured** with servers 200 ms apart over TCP, four notaries and one newcomer every 2.5 s. Each cell is the median of five joins, in seconds, from one run of unoptimised programs on a busy machine.

| | `e11930f4` | With this |
|---|---|---|
| A verified join, all notaries in reach | 1.86 | 1.04 |
| … with two of them cut off | 2.05 | 1.04 |
| The first message, all in reach | 2.29 | 1.48 |

The four parts were not timed one by one. By count of round trips, the overlap saves one, answering from what is held saves three, and not waiting for a silent notary saves up to a second.
`crates/federation/tests/hearsay.rs` counts them on a paused clock.

**Options that lost.**

| Option | Why not |
|---|---|
| No look-up, or only in the background | A thief's first join passes. |
| The join of a public room does not wait either | A thief could put the victim's user into rooms. |
| Poll each notary every 3 s, to know which are silent and keep the connections open | It gave the same 1.04 s, but 4,000 servers would ask each notary 1,300 times a second. |
| Each server keeps asking until all its notaries have its key | Just after a heal the far notaries lack the keys of all newcomers, and would fetch them while the join waits. |
| Count a notary as silent as soon as a look-up is late | A notary that fetches keys, as Synapse does, is late whenever the key's server stalls. A thief could so switch off the one notary that knows better. |
| A notary's silence expires by itself | A contact that gets a join every few minutes would pay the second at nearly every join of a long partition. |

**What it gives up.** A notary that had never met the victim used to fetch its key, and might find the retirement. A thief could always prevent that, by asking each notary about the victim before the key was retired.

**What remains.** Connections to notaries close after 20 idle seconds. The first join after that pays one further round trip with QUIC, and two with TCP. The first joins after a notary is cut off wait for up to a second.
