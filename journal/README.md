# Journal

The journal says why roomstate is as it is. Each entry opens with a problem and a decision. It then gives the options that were tried, their
figures, and what failed, wrong guesses included. Entries describe the code as it was when they were written, and are not kept up to date.
[The guides](../docs/README.md) say how things are now.

## Where to begin

Read [Concepts](../docs/concepts.md) first, and keep the [glossary](../docs/glossary.md) at hand. Then these entries tell the main story in order:

1. [How states are held](states.md), so that a merge costs its conflict and not the room.
2. [Synapse as the judge](judge.md) of whether our answers are right.
3. [Certificates of steps](certificates-of-steps.md), and [the attacks on them](attacking-the-certificates.md).
4. [The verified join in two round trips](two-round-trips.md).
5. [Taking part without the history](members.md).
6. [Room notaries](room-notaries.md), without which one server can split a room.
7. [The first collapse on real machines](storm-on-machines.md), and [the one with attackers](collapse-with-attackers.md).

Both sides of a trade-off were built and measured for [the store](store.md), [statements](live-or-stapled.md), [frames](sealed-and-step-frames.md),
[signatures](stage-3.md#signatures-tables-or-batches), [gossip](spread.md#is-gossip-worth-having) and [QUIC](storm-on-machines.md#quic-or-http2).

## How to read an entry

- A hash such as `5a423a3` is a commit of this repository. Check it out to repeat a run, or to see an option that lost. Paths and names are those of that time.
- *The full room* is the generated room with 600,000 members and 2.2 million events. *The heal* is the end of its partition, when 50,000 conflicting events meet.
- A *newcomer* is a joining server, and a *member* is a server that takes part without the history. *Heads* are forward extremities.
- *Stages 1, 2 and 3* of a join are verifying it, fetching the whole state, and fetching the history.
- In older entries a *peer* is what is now a replica, and sometimes any other roomstate server.
- *Promise 1* to *promise 10* are [listed here](../docs/promises.md#under-faults). A *target* is a figure that the project set itself.
- A *load* is the machine's load average. Most runs shared 32 cores with other work, so compare only figures that ran side by side.

## Events and rules

- [event-form.md](event-form.md): how an event is read, held and packed, with exactly one encoding.
- [signatures.md](signatures.md): checking signatures as libsodium does, singly and in batches.
- [rules.md](rules.md): reading each event once into 24 bytes, so that the authorisation rules never touch a string.
- [old-room-versions.md](old-room-versions.md): room versions 6 to 9, where a power level can have 4,300 digits or be no number at all.
- [import.md](import.md): reading 1.6 GB of events, in any order, in little memory.

## State resolution

- [states.md](states.md): how states are held, and how merges reuse work.
- [reference.md](reference.md): testing the incremental resolver against a plain one.
- [judge.md](judge.md): a real Synapse as the judge of what is right, and what it found.
- [resolver-speed.md](resolver-speed.md): why the resolver waits for memory, and not for SHA-256.
- [heal-memory.md](heal-memory.md): what a heal costs one resident in memory, and how narrower columns saved 145 MiB.
- [checkpoints.md](checkpoints.md): faster restarts and old states, at the price of a larger file.

## Certificates

- [certificates-of-steps.md](certificates-of-steps.md): why the prover is the verifier with a recorder attached.
- [attacking-the-certificates.md](attacking-the-certificates.md): what an adversary's reading, lying provers and fuzzing found.
- [pinning-and-gaps.md](pinning-and-gaps.md): four ways in which a true answer misled its reader.
- [history-basis.md](history-basis.md): the check that trusts nobody, and why it misses its target for time.
- [history-in-segments.md](history-in-segments.md): untrusted hints that let that check use all cores.
- [checkpoint-size.md](checkpoint-size.md): keeping `checkpoint` certificates from growing with the room's age.
- [many-extremities.md](many-extremities.md): proving the current state of 16,400 forward extremities.

## The verified join

- [wire.md](wire.md): counting round trips, QUIC, and how keys travel.
- [two-round-trips.md](two-round-trips.md): one join for all contacts, on `prev_events` that are a second old.
- [live-or-stapled.md](live-or-stapled.md): who should ask the witnesses. Having the contact do it doubled the p99.
- [two-join-events.md](two-join-events.md): why a join leaves two events at most.
- [join-from-the-proposal.md](join-from-the-proposal.md): a second verifier of joins, written from the proposal's text, and what that text lacked.
- [join-under-attack.md](join-under-attack.md): the holes that three hostile readings found.
- [stage-2.md](stage-2.md): fetching the whole state in half the time.
- [stage-3.md](stage-3.md): fetching the history in idle time, and strict batches of signatures.
- [joins-a-second.md](joins-a-second.md): how many joins one core serves.
- [one-core.md](one-core.md): making one core serve more, and what did not help.
- [long-jobs.md](long-jobs.md): the jobs that held a room after a restart and while it served newcomers, and why the targets for one core stay missed.

## Member servers

- [members.md](members.md): taking part in a room by checking proofs.
- [sealed-and-step-frames.md](sealed-and-step-frames.md): following a room while the witnesses are down, and why that was removed.
- [unmerged-events.md](unmerged-events.md): why timelines lost and delayed the messages of a burst.
- [delivery-to-members.md](delivery-to-members.md): where a message waits on its way to members, and what still misses the target.
- [members-beside-synapse.md](members-beside-synapse.md): answering Synapse without holding the room.
- [members-under-attack.md](members-under-attack.md): why only witnesses can refuse a member's event.

## Storage and replicas

- [store.md](store.md): SQLite or redb, and how many files.
- [server.md](server.md): rooms, acknowledgements and overload.
- [spread.md](spread.md): gossip, healing a partition and refilling a disk.
- [lost-disks-and-keys.md](lost-disks-and-keys.md): how a server notices that its disk went back, and whom it believes about a vanished server's key.
- [replicas-and-readiness.md](replicas-and-readiness.md): why only replicas hold copies and delay readiness.
- [known-losses.md](known-losses.md): counting commits outside each database, so that damage is never silent.
- [retries.md](retries.md): transaction IDs that outlive a disk.
- [redactions.md](redactions.md): erasing redacted content from the disk.

## Hostile servers

- [room-notaries.md](room-notaries.md): how the servers of a room come to believe the same keys.
- [abuse.md](abuse.md): the first limits on what remote servers can use up.
- [admission.md](admission.md): one way into a room, and a budget for each sender.
- [asking-strangers.md](asking-strangers.md): why a room asks only servers that it knows to belong.
- [charging-every-request.md](charging-every-request.md): a budget that no handler can forget, and how it was turned against honest servers.
- [present-state.md](present-state.md): why no fork or flood undoes a ban.
- [hostile-server.md](hostile-server.md): an attacker that draws its moves from a seed, and what it found.
- [second-attack.md](second-attack.md): what an attacker found by hand after that, and why a heal no longer refuses events.

## Thousands of joins during a heal

These are in the order in which they happened.

- [storm.md](storm.md): how the benchmark works, and why its figures can be trusted.
- [storm-on-machines.md](storm-on-machines.md): the first collapse, caused by too many large merges.
- [heal-on-100-machines.md](heal-on-100-machines.md): the second collapse, three wrong guesses, and the one line behind it.
- [bursts.md](bursts.md): fewer packets, and a fix for late notaries that caused a third collapse.
- [storm-with-members.md](storm-with-members.md): checking every delivery, and what a paused witness and a slow disk did to the tail.
- [collapse-with-attackers.md](collapse-with-attackers.md): how the full storm collapsed once it had attackers.
- [full-size.md](full-size.md): 4,000 simulated servers in one process, and three more collapses that they showed.
- [merges-beside-the-room.md](merges-beside-the-room.md): moving large merges to another thread, and why that was not enough.
- [heal-in-slices.md](heal-in-slices.md): what ended the collapse, and the seconds in which every resident stood still.

## Synapse and real rooms

- [interop.md](interop.md): sharing rooms with a real Synapse, and what it did that surprised us.
- [ruma-on-the-wire.md](ruma-on-the-wire.md): ruma's types for Matrix's requests, and the three places where they do not fit.
- [synapse-module.md](synapse-module.md): making forks cheap and joins verified inside an unmodified Synapse.
- [race.md](race.md): timing joins against Synapse fairly.
- [assumed.md](assumed.md): answers across a gap, and the one place where they leaked into real ones.
- [real-rooms.md](real-rooms.md): reading dumps and Synapse's database, with thousands of gaps.
- [audit.md](audit.md): finding every state reset and every wrong stored state.
- [explaining.md](explaining.md): explaining a merge, and what counts as a state reset.
- [diff.md](diff.md): finding where two servers part, and which is wrong.
- [inspector.md](inspector.md): browsing two million events without holding up a join, and procedures that did not work.
- [inspector-for-admins.md](inspector-for-admins.md): fitting a partition on one screen, and the same page without a server.

## Testing, and the code's layout

- [generator.md](generator.md): generating two million accepted events without a resolver.
- [faults.md](faults.md): checking the promises while real servers fail, and the bugs that this found.
- [simulation.md](simulation.md): real servers on one thread, so that a seed replays a failure.
- [one-lab.md](one-lab.md): one fault scenario for processes and for the simulation.
- [second-look-at-safety.md](second-look-at-safety.md): the causes of the seeds that still failed.
- [fuzzing.md](fuzzing.md): thirteen fuzz targets, and what they do not cover.
- [mutants.md](mutants.md): what each crate's own tests missed, among them seals that could all be zero.
- [layout.md](layout.md): cutting the server into crates, and the size that was not reached.
- [build-cost.md](build-cost.md): a program under 50 MB, and why the first build is no quicker without link-time optimisation.
