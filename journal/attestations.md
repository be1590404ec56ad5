# Attestations

## The problem

A witness that had crossed a gap signed nothing, so no join of such a room could be checked. One redacted invite is
such a gap, and most old rooms have one.

## Options

| Option | Why not |
|---|---|
| Sign the seals that the room computes anyway | A seal covers its parents' seals and the closure's root, so it depends on where a server has crossed. Two honest witnesses would never agree, and either could be convicted by a fraud proof |
| A statement with a flag for "assumed" | Every reader of statements would have to mind the flag. One that forgot would count it, or convict for it |
| One record for all rooms, whose list of sources may be empty | A liar would answer with the empty list, and escape its fraud proof before a verifier that had never accepted that |
| **A type, a kind and a purpose of its own, with at least one source** | Chosen. No code that takes a statement can be handed one |

An attestation has the state's hash and that of its members, which depend on the entries alone. So two witnesses that
crossed at different events agree, and so does one that has the whole history and signs a statement. The module counts
both kinds together, and calls the join attested if any counted answer has a source.

The plan also had the heads' verdicts in it. A join needs none, since the state after the heads shows them.

A witness gives one only if asked with `assumed=true`. An older module still gets its 409.

## Why members cannot use them yet

A frame proves its events by a chain of seals from the signed heads, and pages go on down that chain. Beyond a gap there
is no chain that two witnesses share. So the witnesses would have to sign the verdict and state of every event of every frame
and page, as they do for unmerged events today. The member's stored heads are a certificate too, and its questions about
ancestry get different answers from witnesses that crossed at different events. None of that is built.

