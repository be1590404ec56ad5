# The join, checked by somebody who did not write it

The first tests of the join had only honest, dead and paused servers in them. Reading the code
against what `docs/joining.md` promises suggested three holes. Each got a test first, and each test
failed before its fix (`cargo test -p roomstate-cli --test serve -- deceiving settling`).

## Three holes

**A fraud proof never voided a fooled join.** The newcomer compared the proof's statements with the
one that stage 1 rested on. But a dispute descends to the *first* wrong step, so its proof is about
an earlier seal. In the test all three conspirators were convicted 3 s after the join, and 90 s later
the status still said `verified` with no error.

| Void the join when | Why not |
|---|---|
| the sender, or any one of its witnesses, is convicted | One liar could vouch for a right join, get itself convicted elsewhere, and so break it. Fewer liars than the threshold must cost only time |
| **all the witnesses that it rested on are convicted** | Chosen. Then the basis's assumption is proven false. Liars that stay silent in a dispute escape it, and stage 3 is left |

**Liars could keep stage 3 from ever running.** It waited for stage 2, and only liars have the
chunks of a false state. They withheld them, and the join hung until the test gave up at 90 s.
Starting both stages together would make every honest stage 2 compete with the whole history.
Starting stage 3 at the first bad chunk would not help against a liar that merely stalls. So stage 3
starts when stage 2 is done, has got nothing for 10 s, or has taken two minutes, which is for a liar
that trickles. These two were reasoned about, and not measured.

**Two refusals cut off an honest contact.** Once most contacts had answered 403, the rest got 2 s,
unless one already had its turn at that moment. But a refusal is faster than any template. An honest
contact that needed 3 s, as a `history` certificate easily does, lost: 403 after 2.0 s. Now the
short deadline is lifted if any contact has given a template.

## The liar was too weak to find the first two

`roomstate-lab misbehave --conduct lie` anchors its welcome on the join's own seal, while witnesses
are asked about the join's parents. No number of colluders can uphold that. `conspire` in the tests
takes a real step from a false resolution, and does fool stage 1. It rebuilds every trie of the room,
so it is no use in a storm.

## Wrong guesses

The test for a restart in the middle of stage 3 first served only the early events, and the pull
never started. A pull begins by trying the last 64 events, and waits 15 s for them. That was the
test's fault.

## Following the room before stage 3

The newcomer could sign a certificate of its own from its witnesses' statements, which would save a
round trip. But a server signs only what it has computed. It could also hand the statements over
beside the certificate, as a join's status does, but then its answer would be the only one that
`roomstate verify` cannot take as it is. So the resident staples them, at three round trips in all.

## The demo's forger

The server has no lying mode, and the `roomstate` program does not link the lab's liars. Feeding
changed bytes to the verifier would have been shortest, but would not show a *newcomer* refusing
anything. So the demo runs an ordinary server inside its own process, changes the state hash in its
answer on the way out, and signs it again. The newcomer is a real process.

`taskset -c 6,7 roomstate demo`, a release build on a machine with a load of about 50 on 32 cores,
took 14.9 and 15.2 s. Recomputing its 44,049 events took 1.9 and 2.2 s, and checking 0.31 and 0.21 ms.
With `--scale 0.2` and all cores it took 69.5 s: 14.7 s against 0.21 ms, for 440,681 events.
