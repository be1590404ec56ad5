# What mutants showed of each crate's own tests

**The problem.** `certificate` once passed its own tests with the witness threshold switched off, because the tests that
would have noticed lay in other crates. We moved each test to the crate that it tests, but did not know what else they
miss.

**The decision.** We ran cargo-mutants 27.1.0, which makes small changes to the code and reports those that no test
notices, on `rules`, `resolve`, `certificate` and `protocol`, each against its own tests alone, with the files that
decide whom to believe first. We wrote a test for each survivor that changes a verdict, a hash or what is signed, and
left those that change only speed.

    cargo mutants -p roomstate-CRATE --test-tool nextest --shuffle -f FILE …

## The count

The four crates had 4,113 mutants when we counted. **We ran 1,286, in three jobs on a busy machine, and only `rules` is
complete.** A timeout is mostly an endless loop, but may be the machine's, so none counts as caught. An earlier sample
of 271 had led to eight tests, of which the most important has a moderator demote a user of a *higher* level.

| Crate | Chosen | Ran | Caught | Missed | Timed out | Did not build |
|---|---|---|---|---|---|---|
| `rules` | all 330 | 330 | 250 | 15 | 0 | 65 |
| `resolve`, without the test `long_heals` | 311: `merge/`, the step, seals, commitments | 273 | 143 | 82 | 9 | 39 |
| `certificate`, without its tests of limits | 423: trust, statements, steps, frames | 260 | 188 | 27 | 1 | 44 |
| `protocol` | 577: the join's quorum and templates, admission, budgets, keys, readiness | 423 | 257 | 94 | 19 | 53 |

Not run: `resolve`'s `History`, and `certificate`'s chunks and `history`. Of the rest of `protocol` we ran
[a sample](#a-sample-of-the-rest-of-protocol).

## The gaps that mattered

| What could be broken unnoticed | Why | The test now |
|---|---|---|
| Every seal could be zero, and so could a trie's leaves | The prover and the verifier share these functions. Only the vectors in `cli` pinned them | `resolve/tests/resolver/commitments.rs` spells the layouts out |
| The join rule `invite` could be read as unknown | The cases had every other rule, and a missing one | `rules/tests/cases/member.txt` |
| Packed auth fields could come back with another sender | Only `resolve` packs them | every case is packed and unpacked |
| A retired or expired key could sign requests | Only `federation` asked | `protocol/src/keys/document.rs` |
| A contact could have a newcomer sign another event than its join | The join's scripted tests have honest event types | `protocol/src/join/template.rs` |
| A frame could repeat an event, or show any unmerged message | Only running members showed those | `certificate/tests/certificates/frames.rs` |

We then ran those files again, and the new state machines of the join for the first time:

| | Ran | Caught | Missed | Timed out | Did not build |
|---|---|---|---|---|---|
| `resolve`: seals and commitments | 30 | 25 | 3 | 0 | 2 |
| `rules`: packing, and join rules | 18 | 10 | 2 | 0 | 6 |
| `certificate`: frames | 49 | 30 | 10 | 0 | 9 |
| `protocol`: key documents, templates, stages 2 and 3, disputes | 184 | 134 | 14 | 5 | 31 |

The three in `resolve` are equivalent. That round led to further tests: of unmerged messages, which seven of the frames'
survivors are about, of the power order outside a merge, and of which range a source is asked for. Those seven are now
caught. Two others are left, in a shortcut past the rules for a message that cites the current entries.

## A sample of the rest of `protocol`

The choice of parents, sync, the feed, witnessing and replicas have 1,565 mutants. **We ran 256 of them, drawn at random:** 177 were
caught, 53 missed, 10 timed out and 16 did not build. So the crate's own tests miss about one in four or five of those that build.

We wrote tests for what the survivors showed to have none here: whom a newcomer has disputed, which replicas are awaited after a loss, the slot
for our own last event, what ends a shared choice of parents, which unmerged branches members see, and a witness's times without a snapshot.
We did not run the mutants again. Many of the other survivors change whom a room syncs with next, or when a merge is due. That gap is open.

## What survives, and why we left it

- **`resolve/src/merge/`** has 52 of the survivors, and adding `long_heals` catches few more. Most are in the choice
  between two ways to the same result, in prefetching and in counts of work. We read the code of about a dozen, which
  change only speed, and judged the others by their names. No test of this crate bounds a merge's work that closely.
- **When a newcomer looks for a second template** (`join/newcomer/second_template.rs`) has 32. Its tests bound the time
  and the number of join events, and these conditions mostly change whom it asks first. None can make it believe a
  state, but some could cost a join seconds. That gap is open.
- Seven in `rules` need 4 GiB of names. In `certificate`, ten are in the limits whose tests we had left out for their
  time, and we did not confirm that those catch them. Three let a transcript repeat an item, which gives a certificate a
  second encoding and no other meaning. Events and records now have a case, and lists of citers do not.
