# The join under attack

**The problem.** The first tests of the verified join had only honest, dead and paused servers in them.

**The decision.** We read the code three times as a hostile contact, witness or stranger would, and held it against what
[the guide](../docs/protocol/joining.md) promises. That found three, six and three holes. We fixed each, nearly always after a
test had failed on it. The first three are in `cargo test -p roomstate-cli --test serve -- deceiving settling`.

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
`roomstate verify` cannot take as it is. So the resident attaches them to its certificate, at three round trips in all.

## The demo's forger

The server has no lying mode, and the `roomstate` program does not link the lab's liars. Feeding
changed bytes to the verifier would have been shortest, but would not show a *newcomer* refusing
anything. So the demo runs an ordinary server inside its own process, changes the state hash in its
answer on the way out, and signs it again. The newcomer is a real process.

`taskset -c 6,7 roomstate demo`, a release build on a machine with a load of about 50 on 32 cores,
took 14.9 and 15.2 s. Recomputing its 44,049 events took 1.9 and 2.2 s, and checking 0.31 and 0.21 ms.
With `--scale 0.2` and all cores it took 69.5 s: 14.7 s against 0.21 ms, for 440,681 events.

## A second look, after the join took two round trips

A second review read the new stage 1, the batches of signatures, borrowed keys, assumptions and
the join through a Matrix server, as a hostile contact, witness or stranger. Five holes each got a
test that failed first (`cargo test -p roomstate-cli --test serve -- not_offered boasting
anybody_can_add yet_to_be_published keeps_unverified`), and a sixth a unit test.

**A stranger could listen to a private room.** Links that others opened were checked, and so were
all links every 1.5 s. Links that *we* opened were not: any contact that answered was dialled, expelled
at the next round, and dialled again. A banned server stayed a contact, and any server that knew the
room's ID could become one by asking for a copy "with its past". In the test a stranger was dialled
three times in three seconds. Now a dial needs the same admission as a read, and that request
introduces nobody who could not read the room.

**Pushing and pulling disagreed about signatures.** A pull looked at the first four signatures of each
signer, and a push at all. Signatures are outside the ID, and anybody can add some under key IDs that
sort first. Residents then kept a copy that a newcomer refused, and with it all that came after. Now
the bound of four is only on the keys that are *sought*.

**A signature could go bad later.** A copy passes if every signature under a known key does. So an
origin could add a bad one under a key that it published afterwards, and every later newcomer would
refuse what the residents held, even with honest notaries.

| Cure | |
|---|---|
| one good signature is enough | Learning a key could then never hurt. But Synapse refuses such a copy, and we would pass it on |
| **keep only the signatures that were checked** | Chosen. The copy that is passed on satisfies both. Those of servers that need not sign stay, as on an invite. Copies that were stored earlier are not cleaned |

**One witness could keep a newcomer in the past.** Witnesses now give templates, and a stale template
gave way only to one whose sender claimed to have 512 events more. A witness offered parents 1,100 events back and
claimed four billion. The join was true and labelled `behind`, but no honest offer was tried. Now a
witness that finds *none* of its newest 1,024 events there need not outbid the claim. Doing so from
512 on was not tried: honest templates lag by a second on purpose, and a busy room would then make
second joins just when it can least afford them. So a false claim still buys up to 1,023 events.

**A contact could block a room for good by posing as Synapse.** If the honest contacts were away for
a moment, it answered `M_UNRECOGNIZED`, took the plain join on parents that do not exist, and that
join was the answer to every later request, also after a restart. No state was wrong. Now a request
that leaves that contact out makes the join anew. Convicted contacts get no plain join, and a create
event that the rules reject fails the attempt; those two have no test.

**Eight members could keep every newcomer from stage 3.** A resident has eight places for readers of
its history, and a request every ten seconds kept one for ever. Now whoever has been turned away for a
minute takes the oldest place. The limit stays eight, and very many idle readers still make it slow.

**What held.** Strict batches: a reduced R, a canonical s, no small order, and 64 secret subsets for
torsion leave exactly the single rule, and a batch that fails is checked one by one. A join's signature
stands for its request only under a key that is not retired. A fork shares nothing mutable with its
room but the memo of third-party invites, which tells copies apart. These were read, and not run.

**Still open.** The second of these was [closed later](asking-strangers.md). The others need a room without notaries, a
stolen key, a lie by a server that the operator trusts, or a join that says that it is unverified, and so are outside
[the threat model](../SECURITY.md#the-threat-model).

- Without notaries, a member that stops publishing its old key stalls later newcomers in stage 3. Keys
  are not borrowed for a server that has told us any. The status names the key, for the operator to pin.
- A contact that is not in the room, named by a member or banned since, is still told the newest event's
  ID and the names of the room's Matrix servers, and may be named to newcomers.
- A borrowed key is lent on, and notarised, like one that came from its server.
- A stolen key that has been retired still convicts its server, by signing two contradicting statements.
- The plain join has no `behind`, and fetches a history of any size. In versions 10 and 11 the server
  in a room's ID can give it a second create event, which then stays. `plain_joins = false` now turns it off.

The other four were looked at again, and each cure costs more than it saves. Borrowing a key for a server
that has told us others would let one peer speak for any live server. A mirror has no member, and it is by
the newest ID and the names that it keeps up with those who do. If borrowed keys were not lent on, a vanished
server's key would be gone once each peer in turn had lost its disk. And if a retired key convicted nobody,
a liar would only have to change its key.

**Tests that had got weaker.** Once one join went to all contacts, the honest one could answer before
a liar's answer was looked at; it now waits half a second. The test of the stale contact could pass on
a witness's template, or on the stale join from the fresh contact; it now forces the stale place first
and checks `behind`. A newcomer that had been kept running for the sake of its key vanishes again.

## A third look, after the join and the resident got cheaper

No wrong answer was found. Three things were cured, each with a test that failed before.

**Anybody could make a witness look popular.** A witness that has had 48 questions in two minutes keeps one place for
readers of history, and not eight. Questions are unsigned, and were counted before they were read: 50 pieces of junk
about no room turned a member away. Counting only those that are answered would not do, since a version 12 room's ID
is that of its create event. Now a question counts if it is answered, in a large room, about events that descend from some of its
newest 1,024. The same count puts disputes off. Whoever can get a template can still do it, and two members can then
take the one place back from a reader as soon as it has waited its minute. A least stay, and a queue in order of arrival,
were thought through and not built: with enough names, either keeps a reader out for longer than now.

**One liar could take both places for checking histories.** With the witnesses away, a later template's referrals are
followed unvouched. A contact could name two accomplices, each of which may spin a history out for 20 minutes. Now a contact has
one place at most, and all referrals share a third. Charging a referral to whoever named it was built first, and was
wrong: an honest contact that names a liar would wait behind it. Two lying contacts can still take both places.

**A failed stage 2 went on writing.** Up to 32 chunks that were queued for its thread were still appended, and the next
try opens the same file two seconds later. Reads are checked, so it could only have cost errors. They are now dropped.

**What held**, against `f823932`, with programs that were not kept:

| | |
|---|---|
| Both versions of `roomstate-event` on odd events, as JSON and packed, and with bytes changed | 8.2 million inputs, half of them accepted. The same errors, IDs, signed bytes, redactions and packings |
| `roomstate resolve --all --json` on 300 `hostile` rooms, and on `busy-user` and `invite-chain` at scale 2.5 | The same output |
| The dispute tests, with the least distance that a dispute looks back cut from 65,536 events to 1 | Every liar is convicted where it lied. The limits on rounds were raised to 16 for this |

Torn and overlapping records in stage 2's file, stapled keys and the delayed flushes of gossip were read, and not run.
