# Certificates of steps: the prover is the verifier

**The problem.** A certificate must hold exactly what the step function reads. With too little an honest certificate fails, and
with too much it has more than one encoding. A merge reads a great many things, in an order that is hard to predict.

**The decision.** The prover runs the verifier against the room, and records what it reads. The certificate is those events,
records and trie nodes, as sorted sets.

## Options

These were argued, and only the last was built.

- **Record the server's own reads.** The server computes on arrays, compares states by pointer and reuses
  earlier merges, so it reads other things than a verifier does. The two would drift apart.
- **A tape of preimages, in the order of first use.** It has one encoding by construction. But the order
  of every loop in the resolver becomes part of the format, and each level of a trie costs two hashes.
- **Sets of events, records and nodes, found by running the verifier against the room.** The read set is
  right by construction, each certificate is checked as it is made, and the format is a few sorted lists.
  A table of hashes makes an opened child cost two or three bytes. Making one costs as much as checking
  it, which for a join is well under a millisecond.

## Smaller decisions

- **A seal has the verdict but not the rule.** Otherwise a second implementation would have to try the
  rules in our order to agree with us.
- **A record has the event's type, state key and parents.** A walk along an auth chain then opens no
  event bodies, and those of power levels can be 64 KiB.
- **An entry proof is a chunk of one path.** One format covers presence, absence and ranges.
- **A fraud proof is any contradiction that follows from one server's statements.** A wrong step, a wrong
  resolution and two seals for one event are then the same case, and share the verifier.
- **Signatures name their signer.** A server that publishes another's key as its own cannot pass off that
  one's statements.

Every honest certificate passed on the first run. That said little about dishonest ones:
[attacking-the-certificates.md](attacking-the-certificates.md) has the eleven faults that were found.
