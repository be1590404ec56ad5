# Keeping `checkpoint` certificates from growing with the room's age

**The problem.** A `checkpoint` certificate should take about 4 KiB an event, however old the room is. Ours grew with
the room's age, and some took megabytes.

**The decision.** The prover lists the events that cite a conflicted event, which saves the verifier a long walk down
the auth chain. That cut the mean by about 40%, but the worst case still grows.

## How we knew

The first run in the full room showed it:

    roomstate-lab bench certificates --room harbor      # generate --scale 1 --seed 1, room version 12

A verifier follows the heads for 40,000 events, with one certificate for every 10, 100 or 1,000. The
sizes include power-levels events. They do not depend on the machine. The full-size run at `a07fffa` skipped
the rest of the suite.

| KiB for each event: mean (worst) | Events | 5% into the room | 30% | 90% |
|---|---|---|---|---|
| At first (`1c64c82`) | 10 | 4.73 (103) | 6.47 (246) | 7.64 (469) |
| | 100 | 2.63 (11) | 3.53 (26) | 4.36 (48) |
| | 1,000 | 1.72 (2.2) | 2.53 (3.9) | 3.11 (6.3) |
| Lists of citers, for the power levels (`9b80e39`) | 10 | 4.68 (103) | 6.17 (246) | 6.54 (467) |
| | 100 | 2.62 (11) | 3.36 (27) | 3.78 (48) |
| | 1,000 | 1.73 (2.2) | 2.52 (3.9) | 3.00 (6.3) |
| **For members' chains too** (`a07fffa`) | 10 | 3.34 (98) | 4.33 (231) | 4.66 (424) |
| | 100 | 1.77 (11) | 2.26 (24) | 2.47 (44) |
| | 1,000 | 1.22 (2.1) | 1.68 (3.6) | 1.83 (5.8) |
| At scale 0.05, `9b80e39` | 10 | 2.38 (27) | 3.23 (49) | 4.30 (90) |
| | 100 | 1.28 (3.2) | 1.85 (5.9) | 2.49 (9.7) |
| At scale 0.05, `a07fffa` | 10 | 2.13 (24) | 2.55 (47) | 3.16 (77) |
| | 100 | 1.10 (2.8) | 1.38 (5.4) | 1.71 (8.7) |

One certificate for ten events took 4.7 MB, and the worst case rose in step with the age.

**The cause** is the conflicted subgraph of resolution v2.1. When a membership is in conflict, the closure's count
usually shows that nothing else cites it. But if its user once invited or banned somebody, it has a citer that all
parents share. Then the merge must know whether the power levels descend from it, and it found out by opening every
power-levels record down to the membership's height. A server skips that walk with a mark on every event in the auth
chain of a *setting*, which is the create event, the join rules or the power levels. No seal covers the mark, so a
verifier could not.

**Options.**

| | |
|---|---|
| Put the mark in the closure trie | Not built. It changes every seal, and adds a second count to keep for each step on every server |
| Give each power-levels record a Bloom filter of the users in its auth chain | Not built. It also changes seals, and a false positive still walks |
| **Look up instead of down** | Built. The prover lists all that descends from the membership, and the counts prove the list complete. If no setting is in it, there is no walk |

The last changes no seal, and costs nothing unless a certificate is made. The list is advice that may
always be left out, so the prover gives it only where it is shorter than the walk.

**My wrong guess** was that the power levels were the whole cause, and I built the fix without looking inside a
large certificate. The worst case did not move. When I did look, one of 787 KB had 91 records of power levels
and 2,641 of members, nearly all of *one user who keeps renaming*. Each rename cites the last, so that chain
is far higher than any other event, and the walk went down all of it. A list of citers answers for any event,
not only for settings, and now it is used so. Up to 16 citers are always listed.

**What it costs.** A room has no index of citers, so the prover scans forward from the membership until the
counts are used up, at most 2^27 events for one certificate. An index would take memory on every server
for something that few certificates need.

**What is left: the worst case still grows with age.** If a conflicted event gets no list, because it is a setting or
has too many citers, the walk is as before. Of about 12,000 certificates for ten events, 14 took over 400 KB, and those
that I opened were nearly all that renamer's chain. I have not found out which events those are. The prover compares a
list with the walk down the power levels only, so it may refuse lists that would pay. Skip pointers along a member's own
chain would end it, and would change the seals.

The tries get deeper too, so the mean grows with the logarithm of the room. And if
the power levels *do* descend from the conflicted membership, v2.1 replays all of them since: an
administrator who changes their name during a fork costs every verifier that chain. No proof avoids it.

**A wrong guess in the test.** My first lying prover left a citer out, and was refused only because
its transcript lacked the trie nodes for the check. That says nothing about the check. It now gets every
node and record of the closure, and the test asks for the reason.
