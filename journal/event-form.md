# How an event is read, held and packed

**The problem.** A check of a whole history opens 2 million events and may spend about 5 µs on each, of which the
event ID is the part that cannot be skipped. The ID is a hash of JSON, yet JSON is too large to keep or send
(681 bytes for a join). And every way in must admit exactly the events that Synapse does.

**The decision.** An event is held as its few fields, with the content as canonical text, and JSON is written only when a hash
needs it. Its packed form has exactly one encoding.

## What was built

A `Pdu` is not a JSON tree. It is its few fields, with the content kept as canonical text, in two allocations.
JSON is written afresh whenever a hash needs it. Parsing, templates and unpacking all end in the same checks and
the same hashing, so the three cannot drift apart.

`serde_json::Value` was ruled out without timing it: it reads `-0` as a float, which Synapse takes as `0`, and
the order of its keys depends on a Cargo feature that any other crate can switch on. Canonical JSON is one pass
that copies tokens and sorts an object only if its keys turn out to be out of order. `serde_json` still does the
escapes. The worst input, 1 MiB inside 127 unsorted objects, is copied once for each level.

    cargo run --release -p roomstate-event --example costs

65,536 joins with a display name, one parent and three auth events, on one core of a machine that was doing other
work. The best pass of the quietest run, and the worst pass of any:

| µs an event | Aim | Best | Worst |
|---|---|---|---|
| SHA-256 of the 681 bytes, for scale | | 0.60 | 0.64 |
| Parse, with ID and content hash | 3 | 3.78 | 5.04 |
| Unpack a whole join, with both hashes | | 2.10 | 3.34 |
| Unpack a redacted, unsigned join, with its ID | 1 | 1.38 | 1.96 |
| Unpack from our own disk, no hashing | 0.3 | 0.23 | 0.34 |
| Pack | | 0.08 | 0.17 |

The body of that join is 55 bytes and its signature; redacted and unsigned it is 72, since the content hash must
then be spelt out. **Two aims are missed.** In `perf`, SHA-256 is about 40% of unpacking a redacted join and
copying 20%; nothing else stands out. I had expected base64 of the edges to dominate, and it is about a tenth.

## One encoding costs a second hash

A copy that says "redacted" may have nothing stripped, and then it is whole. If the flag were believed, one copy
would have two encodings and `is_whole` would depend on the sender's word. So the content hash is computed for
redacted copies too. When nothing is stripped the two hashes share their first third, and that is hashed once.

The header (type, form of the state key, how the content starts and ends) is checked by working it out again from
the finished event. A property test flips every bit of packed events: each result is refused, or is the one packing
of something that parsing gives too.

## Traps

- **Leaving out signatures got round the size limit.** A history carries unsigned copies, so an event of 65,500
  bytes would pass there and never be admitted by a resident. A signature that a copy lacks now counts as the
  shortest possible. The same goes for a join whose authoriser is no user ID: nobody can sign it.
- **Base64 is part of the verdict.** Python's decoder skips junk and takes both alphabets, and it decides whether a
  content hash matches. Ours gave the same as `unpaddedbase64` on Python 3.11 for 200,000 random strings.
- **A name times its key IDs.** Each signature holds its server's name, so 1 MiB of JSON could have cost gigabytes.
  Found by reading the code after all tests passed. Names are now bounded.

## Where this differs from Synapse 1.167

1,353 odd events (each field absent or of each wrong type, odd spellings, sizes, signers; three room versions) were
given to a real Synapse and to `Pdu::parse` and `verify`. Wherever both keep an event, its ID and its being whole
agree. These cases differ:

| Cases | Event | Synapse | Here | Why |
|---|---|---|---|---|
| 33 | `unsigned` is no object, or there is an `event_id` | drops the copy | drops the field | exports have `event_id`; what is left is a copy that Synapse takes |
| 9 | 65,523 to 65,536 bytes | too large: it counts a `"unsigned":{}` of its own | valid | the limit that the spec and Synapse both state |
| 3 | a lone surrogate in the value of a repeated key | valid | drops the copy | the canonical copy is admitted |
| 3 | a member event without `membership` | raises before the rules | valid, then rejected | the spec has a rule for it |
| 49 | the rules raise an error | raises | valid, and left to the rules | an error in the rules counts as a rejection |
| 15 | an object or list where its database wants text, such as `redacts` | cannot store it | valid | no rule is broken |

Less obvious things on which we follow Synapse: at most 127 levels of nesting; `age_ts`, `outlier` and
`destinations` are outside the content hash; version 12 allows 9 `auth_events`, as the create event counts;
a repeated entry in `prev_events` is invalid.
