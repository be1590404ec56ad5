# Journal

Why roomstate is as it is: each entry has a problem, what was tried, the figures, and the wrong guesses.
Entries are not kept up to date. [docs/](../docs) says how things are now.

## Events and rules

- [event-form.md](event-form.md): how an event is read, held and packed, with exactly one encoding.
- [signatures.md](signatures.md): checking signatures as libsodium does, singly and in batches.
- [rules.md](rules.md): reading each event once into 24 bytes, so that the rules never touch a string.
- [import.md](import.md): reading 1.6 GB of events, in any order, in little memory.

## Resolving

- [states.md](states.md): how states are held, and how merges reuse work.
- [resolver-speed.md](resolver-speed.md): making it fast. It waits for memory, not for SHA-256.
- [heal-memory.md](heal-memory.md): what a live heal costs one resident, guesses that were wrong, and 145 MiB from narrower columns.
- [checkpoints.md](checkpoints.md): summaries and the tops of tries in the log, for restarts and old states, and why memory stayed as it was.
- [reference.md](reference.md): testing the incremental resolver against a plain one.
- [judge.md](judge.md): a real Synapse as the judge of what is right, and what it found.
- [generator.md](generator.md): making two million events that are accepted, without a resolver.

## Certificates

- [certificates-of-steps.md](certificates-of-steps.md): why the prover is the verifier with a recorder attached.
- [history-basis.md](history-basis.md): the check that trusts nobody, and why it misses its target for time.
- [history-in-segments.md](history-in-segments.md): untrusted hints that let that check use all cores, and a format of three fifths the size.
- [checkpoint-size.md](checkpoint-size.md): keeping `checkpoint` certificates from growing with the room's age.
- [attacking-the-certificates.md](attacking-the-certificates.md): what an adversary's reading, lying provers and fuzzing found.
- [pinning-and-gaps.md](pinning-and-gaps.md): events that pin no room, fields that nobody checked, gaps, and a million signature checks.
- [many-extremities.md](many-extremities.md): the current state of 16,400 forward extremities, and refusing a certificate before making it.

## Servers

- [layout.md](layout.md): cutting the server into crates, the cycles that were found, and the size that was not reached.
- [store.md](store.md): SQLite or redb, and how many files.
- [server.md](server.md): rooms, acknowledgements, copies and overload.
- [joins-a-second.md](joins-a-second.md): how many verified joins one core serves, and what they cost.
- [one-core.md](one-core.md): cheaper cold connections, a throng of joins, convoys of events, a load balancer, and what did not help.
- [wire.md](wire.md): counting round trips, QUIC, how keys travel and where gossip runs.
- [spread.md](spread.md): gossip, healing a partition and refilling a disk.
- [stage-2.md](stage-2.md): the whole state in half the time: a plain file, one thread, and repacking only what changed.
- [stage-3.md](stage-3.md): becoming a resident in idle time; strict batches of signatures; hashing only on demand.
- [join-under-attack.md](join-under-attack.md): the holes that two hostile readings found in the verified join, and their fixes.
- [live-or-stapled.md](live-or-stapled.md): who asks the witnesses. Having the contact do it doubled the p99, and saved no work.
- [faults.md](faults.md): checking the promises while servers fail, and the five bugs that it found.
- [interop.md](interop.md): joining through Synapse, who sends to it, and what it did that was a surprise.
- [simulation.md](simulation.md): real servers on one thread, so that a seed replays a failure, and the bugs that it found.
- [hostile-server.md](hostile-server.md): an attacker that draws its moves from a seed, and what it found before and after the fixes.
- [one-lab.md](one-lab.md): one fault scenario for processes and the simulation, and planted bugs that do not rot.
- [explaining.md](explaining.md): the resolver's own trace, at no cost to joins; what counts as a state reset.
- [diff.md](diff.md): finding where two servers part, and which is wrong.
- [lost-disks-and-keys.md](lost-disks-and-keys.md): how a server finds out that its disk went back, and whom it believes about a vanished server's key.
- [replicas-and-readiness.md](replicas-and-readiness.md): why only replicas count, one rule for being caught up, and a transfer that a hostile member cannot hold.
- [room-notaries.md](room-notaries.md): how the servers of a room come to believe the same keys, and what that costs a join.
- [abuse.md](abuse.md): a budget for merges with ancient parents, and what else fake servers could use up.
- [admission.md](admission.md): one door into a room, dropping rejected events without splitting it, and a budget that is one number.
- [fuzzing.md](fuzzing.md): thirteen targets for what a server reads, and what they do not cover.
- [inspector.md](inspector.md): browsing two million events without holding up a join; backups, new keys and upgrades.
- [inspector-for-admins.md](inspector-for-admins.md): folding a partition onto one screen, the same page without a server, and the verifier in WebAssembly.
- [assumed.md](assumed.md): answers over a gap, kept apart from the real ones, and the one place where they leaked.
- [real-rooms.md](real-rooms.md): one way in for dumps and Synapse's database, and thousands of gaps at the cost of a whole room.
- [audit.md](audit.md): finding every reset and every wrong stored state without listing a state, and a test that waits for nothing but rows.
- [race.md](race.md): timing joins against Synapse fairly, and why the resident's processor time misses its target.
- [storm.md](storm.md): the join storm as an instrument, and why its figures can be trusted.
- [storm-with-members.md](storm-with-members.md): checking every delivery, and what a paused witness and a slow disk did to the tail.
- [two-round-trips.md](two-round-trips.md): one join for all contacts, the nearest template, and parents that are a second old.
- [heal-on-100-machines.md](heal-on-100-machines.md): a second collapse, three wrong guesses, and the one line behind it.
- [present-state.md](present-state.md): why no fork or flood undoes a ban: stored parents, replayed restrictions, and what they cost.
- [full-size.md](full-size.md): 4,000 state machines in one process: what grows, and two collapses of merges that it found.
- [mutants.md](mutants.md): what each crate's own tests missed, among them seals that could all be zero.
- [bursts.md](bursts.md): fewer packets and nearer disputes, and a fix for late notaries that made the federation collapse.
- [storm-on-machines.md](storm-on-machines.md): the baseline, the heal that collapsed on real machines, and QUIC against TCP.
- [known-losses.md](known-losses.md): counting commits outside each database, so that damage is never silent, and what that costs.
- [redactions.md](redactions.md): erasing in the room's log, judging by the order of arrival, and a scrubber that SQLite had made needless.
- [retries.md](retries.md): transaction IDs that outlive a disk, and retries that have none.
- [members.md](members.md): taking part by checking proofs: frames that need no shared state, one stream for each member, and a copy of the state that checks itself.
- [sealed-and-step-frames.md](sealed-and-step-frames.md): what steps without witnesses cost a member, why they were removed, and three bugs that measuring found.
- [unmerged-events.md](unmerged-events.md): why timelines lost and delayed the messages of a burst, and seals that cost a witness no merge.
- [members-beside-synapse.md](members-beside-synapse.md): passing Synapse's requests on with its own signature, and invites that hold up no other event.
- [asking-strangers.md](asking-strangers.md): why a room asks only servers that it knows to belong, and the other failures that 20,000 hostile seeds found.
- [charging-every-request.md](charging-every-request.md): a budget that no handler can forget, and why a greedy address is paused and not refused.
- [members-under-attack.md](members-under-attack.md): why only witnesses can refuse a member's event, and the work that strangers got for free.
- [ruma-on-the-wire.md](ruma-on-the-wire.md): ruma's types for Matrix's requests and responses, and the three places where they do not fit.
- [two-join-events.md](two-join-events.md): a second template that is known to work, the times that witnesses sign, and a slower join at the heal.
- [second-look-at-safety.md](second-look-at-safety.md): 401s that were a clock, a third join event, a member's `history` link, and where a notary's appointment belongs.
- [old-room-versions.md](old-room-versions.md): versions 6 to 9: levels of 4,300 digits, levels that are no numbers, and joins that must stay whole.
- [synapse-module.md](synapse-module.md): inside Synapse: placeholders in place of whole states, and one hash that proves a partial join.
- [collapse-with-attackers.md](collapse-with-attackers.md): the full storm with members, and how one ancient merge during the heal makes it collapse. Not fixed.
- [merges-beside-the-room.md](merges-beside-the-room.md): large merges on another thread, and seven full storms that still collapsed.
