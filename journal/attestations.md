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

## What it costs

`roomstate-lab race --gaps 100`, with real Synapses on PostgreSQL. The room's first residents have vanished, and 100 invites are redacted. Each size was run
once, with a development build, on 32 cores under a load of 120 to 150.

| Members | A witness serves after | The module's join, whole room | Beyond the gaps | Its whole state, whole room | Beyond the gaps |
|---|---|---|---|---|---|
| 10,000 | 32 s, 34 s | 2.1 s | 2.0 s | 86 s | 91 s |
| 100,000 | 153 s, 149 s | 6.0 s | 5.6 s | | |

The second row is from the servers' logs, since that run was stopped before its end.

**A witness misses the aim of a minute.** It asks Synapse for the whole state three or four times, and each takes Synapse 10 to 18 s of processor time
for 91 MB. Only one of those is for the crossing. The others look for whole copies of the redacted invites, which a state has if only the history
visibility hid them. They could share one answer.

An earlier run at that size failed: the listener closed the join's stream after a minute without news. The stream now repeats its status.

A tester got an assumption that was made by hand attested, through a replica that followed its maker. So nothing is attested on a replica's word.
