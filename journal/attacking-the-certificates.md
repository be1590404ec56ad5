# Attacking the certificates

**The problem.** The verifier, the prover and the dispute had been tested only on honest input, which says little about a liar.

**The decision.** We read the code as an adversary would, wrote provers that lie flawlessly, switched each check off in turn, and
fuzzed. Reading found eleven faults, which are fixed, and nothing got a wrong state accepted. Tests are named as in
`cargo test -p roomstate-certificate --test certificates`, and [Certificates](../docs/protocol/certificates.md) explains the
terms.

## What was found

No way was found to get a wrong state hash accepted, or to convict an honest server. Every fault
came from reading the code. Each test fails with its fix taken out.

| Fault | Fix | Test |
|---|---|---|
| **A liar shields a record with a false seal in its skip pointer.** If that names an event that the step reads, the accuser's own prover stops at "unanchored" instead of "contradiction" | A seal that differs from the record's is looked up in the closure, which contradicts it | `a_false_seal_in_a_skip_pointer…` |
| **A liar who answers everything outlasts the dispute** in a wide room. With 52,000 events side by side, 48 rounds of 1,024 questions ran out | Only rounds with open questions count against the cap. Any other makes progress | `a_liar_cannot_outlast…` |
| **A liar contradicts itself across a long distance.** The proof opened every record between the two seals, and beyond 50,000 none was made | Take the shortest way, and ask about points on it until at most 32 records are left | `a_contradiction_is_proven_briefly…` |
| **A chunk could hold redacted power levels.** In version 10 those have lost `invite`, so the entry was genuine and its content wrong | Chunks take only copies that a resident would | `a_redacted_copy_where…` |
| **A step could be taken to a version 12 create event with parents.** That belongs to another room, so there was an answer for events that no resident ever resolves | One `check_copy` for residents, steps and chunks | `a_create_event_with_parents` |
| **One event could spoil every honest certificate over it, for good.** Its origin adds a junk signature under a key that it publishes after admission, and provers chose the first under a known key | Where a server has signed twice, the prover checks which holds | `a_junk_signature…` |
| **A small certificate could take any memory or time**, since steps ran before anchors were checked. A step of 200 bytes can make 250 trie nodes, or compare all that was opened | Limits on nodes, reads, named events and every list, which the prover meets too. A join takes one step only (that has no test) | `costly::*` |
| A sender could staple 256 bad signatures to each of 16,384 anchors | One try for each witness. Refusing outright would let one lying witness spoil honest certificates | `a_bad_signature_costs…` |
| A prover took a resolution's roots on trust, and filed true nodes under false hashes | It compares them with its own | `a_prover_takes_no_false_anchor` |
| A record's type and state key had no limit, and are hashed at each read | 1,020 bytes, the most that version 10 allows | `…numbers_and_names_have_their_limits` |
| A fraud proof had a second form, with a whole event where the redacted one does | Refused | `…once_in_order_and_bare` |

Limits in proportion to a certificate's size were considered, and dropped. A node can take three
bytes, so an attacker buys the whole allowance with a few hundred kilobytes, and honest merges with
many parents would be refused. The three attacks in `there_is_a_limit_to_nodes_reads_and_names` peak
at 872 MiB (`/usr/bin/time`). With 2²⁷ reads they took 40 CPU-seconds, so the limit is now 2²⁵.

The first limit on records, 2¹⁸, was a wrong guess: it let a lie about the full room's heal go
unconvicted, which the benchmark showed. With the limits lifted, that one merge opens 341,610
records, names 660,936 events, holds 1.5 million nodes and makes 8.7 million reads. The limit is now
2¹⁹. The fraud proof has 124 MiB, and took 23 s to make and 16 s to check on a very busy machine.

## Lying provers

`lab::tamper::Forgery` builds records and both tries from plain maps, apart from the prover, so any
of them can be false. Each lie that changes the answer is first shown to be flawless: with *t*
colluding witnesses it passes. Then it is offered with *t* − 1, on a true checkpoint, under true
anchors, on a true transcript, and on the `history` basis. All were refused (`states:: -- --nocapture`):

| Lie | Wrong answers |
|---|---|
| a ban left out | 134 |
| the genuine event that lost | 771 |
| one parent's state | 195 |
| a swapped tie-break, and three other mistakes | 308 |
| an event dropped from the auth difference / from the subgraph / added | 65 / 22 / 60 |
| a count in a parent's closure | 30 |
| an auth event's verdict | 596 |
| the verdict, or the number of entries | 374 |

Forged events, notes, copies and create events are in `events`, witnesses and replays in
`witnesses`, and false accusations in `framing`.

## Disputes

`roomstate-lab bench disputes --room FOLDER`, on the room of 2.2 million events. The first lie is at
the create event, the last event, the start of the heal, or one of 12 random places. A two-faced
liar answers truthfully half of the time. All were convicted.

| Each round cuts the suspects | Most rounds (target 25) | Two-faced | Questions, median and most |
|---|---|---|---|
| in two (`dispute.rs` of 1f5ae8a) | 22 | 22 | 28, 73 |
| in sixteen | 6 | 3 | 97, 222 |

A question costs the accused one signature. A round costs a round trip, and costs the accuser a few
passes over the room: 1.0 s for the median dispute, and 2.5 s at most. So we chose sixteen. The last
part ends in the suspect itself, so a liar who gives up its story is convicted at once. The median
fraud proof has 4.9 KiB and takes 0.3 ms to check; the largest of these had 71 KiB.

## Each check matters

A throwaway script put a switch on 162 checks: each `require`, each clause of a condition and each
limit in the verifier, the fraud checker, the chunk checker and the dispute. One build then ran the
tests once for each switch, which takes seconds where a build for each takes a minute.

Eleven removals were seen to fail no test: three limits on lists, two checks on a trie proof, two on
the room's create event, a bad signature in an early batch, an empty note, a record that names the
wrong parents, and the filter on fetched statements. The first ten now have tests. The last only
saves checking signatures that would fail, and stays. Beware a failing baseline: one run "caught"
every mutant, because a test was broken. The script now includes a run with nothing removed.

## Fuzzing

The three targets of `fuzz/`, for seven minutes on six cores of a busy machine, found nothing. That
was before certificates had lists of citers; [fuzzing.md](fuzzing.md) has a later campaign.

| Target | Inputs | Edges covered |
|---|---|---|
| `proofs`, signed again after each change | 4.0 million | 12,441 |
| `worlds` | 83,000 | 10,369 |
| `events` | 16.0 million | 2,316 |

Changed bytes nearly always break a hash, so `proofs` hardly reaches the merge. That is why `worlds`
exists: it changes records and tries, and recomputes the hashes. It is slow, and its rooms are too
small to need a list of citers, so those have hand-written tests only.

## A verifier from the document alone

The first Python verifier was written after reading the Rust, so it tested the vectors and not
`docs/protocol/certificates.md`. The one that replaces it was written from that page, the vectors and the
calling convention of `test_vectors.py`. It passed all twelve vectors that it can take on its first
run. Only then was it compared with the Rust, which showed what the vectors do not reach:

| The page did not say | The guess | |
|---|---|---|
| which fields `extra` cannot have | not `signatures` and `unsigned`; `event_id` survives redaction, as in Matrix | wrong: four more are dropped first |
| when unusual `hashes` match | if `sha256` is the usual text | wrong: if it decodes to the hash, leniently. An honest entry with padding would have been refused |
| what redaction leaves of a `third_party_invite` without `signed` | `{}` | right, but it decides an ID |
| the limits on an event | Matrix's | nearly: ours also bound nesting and repeated parents, which the Python still does not check |
| the keys and policy files | as in the vectors | right |

The page now says all five. Unlike the old verifier, the new one refuses second encodings of a hash,
a type, a state key or a content. The test had a hole too: it changed each byte of a certificate, which
the sender's signature alone catches. Now the sender also signs each changed one again.

## Still open

- **A lie about a merge that is too large to prove convicts nobody.** Past the limits, as for a
  merge of the head with something ancient in a large room, there is no fraud proof. The lie still
  needs *t* witnesses to be believed.
- **A fraud proof refutes the first wrong seal, and not its descendants.** It takes one witness out
  of the count. If more than *t* signed a later seal, each has to be convicted in turn.
- **The `history` basis has no limit of its own**, because a room may truly be that large or that
  tangled. Whoever feeds it must bound bytes and time, and a stream of merges costs far more memory
  for each byte than a stream of joins.
- A certificate of 256 MiB can take a few gigabytes to decode. Joins read 2 MiB at most.
- A prover whose anchors lie far above the event walks all history between them, once.
