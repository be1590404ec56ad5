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
- [dense-merge.md](dense-merge.md): any merge in a few passes over the room, and when that is chosen.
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
- [the-join-s-waits.md](the-join-s-waits.md): where joins and first messages waited, and why a newcomer without a notary needs four round trips.
- [notaries-as-witnesses.md](notaries-as-witnesses.md): the fast join without configuration, and what a notary may not do.
- [absent-contacts.md](absent-contacts.md): why a join waits for a contact, even if its witnesses answer.
- [members-under-overload.md](members-under-overload.md): what members ask of their witnesses in a large storm, and how their gaps went wrong.
- [join-from-the-proposal.md](join-from-the-proposal.md): a second verifier of joins, written from the proposal's text, and what that text lacked.
- [join-under-attack.md](join-under-attack.md): the holes that three hostile readings found.
- [stage-2.md](stage-2.md): fetching the whole state in half the time.
- [backlog.md](backlog.md): a pull that does not wait for the disk, far states on four threads, and what still misses its target.
- [where-a-heal-waits.md](where-a-heal-waits.md): a heal's timeline, six causes outside the hashing, and an overlay for the tries that lost.
- [stage-3.md](stage-3.md): fetching the history in idle time, and strict batches of signatures.
- [hearsay-without-the-wait.md](hearsay-without-the-wait.md): checking a stapled key while the join's next round trip is under way.
- [joins-a-second.md](joins-a-second.md): how many joins one core serves.
- [one-core.md](one-core.md): making one core serve more, and what did not help.
- [committer.md](committer.md): fsyncs, templates and repeated questions off the room's thread, and what that costs one core.
- [fsyncs-of-a-newcomer.md](fsyncs-of-a-newcomer.md): a group commit for the server's records, and the loss that its first version caused.
- [real-networks.md](real-networks.md): closed UDP ports, long certificate chains and IPv6.
- [long-jobs.md](long-jobs.md): the jobs that held a room after a restart and while it served newcomers, and why the targets for one core stay missed.

## Member servers

- [members.md](members.md): taking part in a room by checking proofs.
- [checked-moves.md](checked-moves.md): a member that counts its witnesses' marks and judges nothing, and what its model changed.
- [leads-and-feeders.md](leads-and-feeders.md): who asks about which move, and what a list has.
- [shared-rounds.md](shared-rounds.md): one lead and a tree of relays, in place of every feeder's own questions.
- [bare-questions.md](bare-questions.md): asking about ancestry with marks.
- [a-wide-storm.md](a-wide-storm.md): a storm on one machine that shows whether a witness's load grows.
- [the-first-wide-storms.md](the-first-wide-storms.md): the old feed beside checked moves, among 256 and 512 servers.
- [client-api.md](client-api.md): Matrix's client API, and one stream for all of a user's rooms.
- [clients-on-members.md](clients-on-members.md): One view of a room, so that clients work on members too.
- [policy-servers.md](policy-servers.md): asking a room's policy server off the room's thread, and only when somebody reads.
- [sealed-and-step-frames.md](sealed-and-step-frames.md): following a room while the witnesses are down, and why that was removed.
- [unmerged-events.md](unmerged-events.md): why timelines lost and delayed the messages of a burst.
- [delivery-to-members.md](delivery-to-members.md): where a message waits on its way to members, and what still misses the target.
- [members-beside-synapse.md](members-beside-synapse.md): answering Synapse without holding the room.
- [members-under-attack.md](members-under-attack.md): why only witnesses can refuse a member's event.

## Storage and replicas

- [store.md](store.md): SQLite or redb, and how many files.
- [tables.md](tables.md): one declared list of tables, which deletions and copies walk.
- [uncallable-residents.md](uncallable-residents.md): residents that can call out, and cannot be called.
- [idle-rooms.md](idle-rooms.md): unloading idle rooms without races, and comparing all of them in one exchange.
- [quiet-rooms.md](quiet-rooms.md): a member of thousands of rooms asks each witness once, and has no feed for the quiet ones.
- [feed-rounds.md](feed-rounds.md): rounds that start at once, within a budget, and finding a feeder in a partition.
- [server.md](server.md): rooms, acknowledgements and overload.
- [spread.md](spread.md): gossip, healing a partition and refilling a disk.
- [lost-disks-and-keys.md](lost-disks-and-keys.md): how a server notices that its disk went back, and whom it believes about a vanished server's key.
- [replicas-and-readiness.md](replicas-and-readiness.md): why only replicas hold copies and delay readiness.
- [caught-up-on-evidence.md](caught-up-on-evidence.md): saying whom a server has heard, in place of a list of doubts.
- [old-parents.md](old-parents.md): a template waits until the resident knows that it is not stuck.
- [no-timer-ends-a-loss.md](no-timer-ends-a-loss.md): whom a room waits for after a known loss, and how a key tells a first start from a lost machine.
- [in-sync-replicas.md](in-sync-replicas.md): restarting without a dead replica, although any disk may be old.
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
- [renewing-bans.md](renewing-bans.md): why whoever removes a moderator sends its bans again, and why merging first could not work.
- [expired-keys.md](expired-keys.md): dropping events under expired keys without splitting a room, and retries under a lost key.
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
- [who-merges.md](who-merges.md): today's rules against ranked mergers and a probation, under attack among 1,000 simulated residents.
- [storm-tails.md](storm-tails.md): where the storm's slowest messages waited, and why a restart took a minute.
- [large-storms.md](large-storms.md): how members crushed their popular witnesses on 96 machines, and what is left of that.
- [four-thousand-servers.md](four-thousand-servers.md): why those runs could not pass, and what 96 and 500 machines did with more cores.
- [merge-budget.md](merge-budget.md): one queue for far events, and why a server still leaves some out of its parents.
- [an-honest-storm.md](an-honest-storm.md): counting every newcomer, with witness lists that do not foresee the faults.
- [where-the-storm-s-time-goes.md](where-the-storm-s-time-goes.md): the standard storm beside its limits, and an index in place of two passes over the room.
- [heal-in-slices.md](heal-in-slices.md): what ended the collapse, and the seconds in which every resident stood still.

## Synapse and real rooms

- [interop.md](interop.md): sharing rooms with a real Synapse, and what it did that surprised us.
- [ruma-on-the-wire.md](ruma-on-the-wire.md): ruma's types for Matrix's requests, and the three places where they do not fit.
- [slow-servers.md](slow-servers.md): timeouts that let in what Synapse lets in, and remembering delegations.
- [synapse-module.md](synapse-module.md): making forks cheap and joins verified inside an unmodified Synapse.
- [race.md](race.md): timing joins against Synapse fairly.
- [joins-that-never-end.md](joins-that-never-end.md): whom a join through a Matrix server asks for the history, and when it gives up.
- [carrier.md](carrier.md): delivering events whose parents Synapse has purged.
- [confirming-deliveries.md](confirming-deliveries.md): confirming in batches that a Matrix server has our events.
- [following-administrators.md](following-administrators.md): who a room's source is, and returning to resolved states.
- [large-states.md](large-states.md): crossing a gap in a room of 600,000 members.
- [checking-a-source.md](checking-a-source.md): which of a source's entries are checked, and the versions that lifted honest bans.
- [redacted-power-levels.md](redacted-power-levels.md): why no verdict follows Synapse under redacted power levels.
- [across-gaps.md](across-gaps.md): assumptions in the one history, and following a named server across gaps.
- [what-an-assumption-may-do.md](what-an-assumption-may-do.md): four rules that close six faults of rooms which have crossed a gap.
- [attestations.md](attestations.md): what a witness signs beyond a gap, what that costs, and why members cannot use it yet.
- [assumed.md](assumed.md): answers across a gap, and the one place where they leaked into real ones.
- [real-rooms.md](real-rooms.md): reading dumps and Synapse's database, with thousands of gaps.
- [audit.md](audit.md): finding every state reset and every wrong stored state.
- [cannot-tell.md](cannot-tell.md): what `audit` and the inspector may claim.
- [explaining.md](explaining.md): explaining a merge, and what counts as a state reset.
- [diff.md](diff.md): finding where two servers part, and which is wrong.
- [inspector.md](inspector.md): browsing two million events without holding up a join, and procedures that did not work.
- [inspector-for-admins.md](inspector-for-admins.md): fitting a partition on one screen, and the same page without a server.

## Testing, and the code's layout

- [generator.md](generator.md): generating two million accepted events without a resolver.
- [faults.md](faults.md): checking the promises while real servers fail, and the bugs that this found.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes after `f13052e7` have cost the storm.
- [simulation.md](simulation.md): real servers on one thread, so that a seed replays a failure.
- [one-lab.md](one-lab.md): one fault scenario for processes and for the simulation.
- [second-look-at-safety.md](second-look-at-safety.md): the causes of the seeds that still failed.
- [truthful-checks.md](truthful-checks.md): five checks that said something other than what had happened, and large merges in the simulation.
- [fuzzing.md](fuzzing.md): thirteen fuzz targets, and what they do not cover.
- [mutants.md](mutants.md): what each crate's own tests missed, among them seals that could all be zero.
- [layout.md](layout.md): cutting the server into crates, and the size that was not reached.
- [build-cost.md](build-cost.md): a program under 50 MB, and why the first build is no quicker without link-time optimisation.
- [One judge of redactions](one-judge-of-redactions.md): why a kick counts after a reset has undone it, and what a member asks its witnesses.
- [Tests on a slow machine](tests-on-a-slow-machine.md): tests that assumed which of two things is faster, and the faults that injected pauses found.
- [Checks that had given way](checks-that-had-given-way.md): which were restored, which were wrong, and the bug that one hid.
- [Two layouts of the promise check](two-layouts-of-the-promise-check.md): taking in a second record check, and its false alarms.

## Bugs

Each entry says how a bug showed, who found it, what caused it, how it was fixed, which test shows it, and what the fix cost. Those that are still open are among
[the page of limits](../docs/limits.md).

- [A member's own message undid its own ban](bugs/a-member-s-own-message-undid-its-ban.md).
- [The inspector did not notice a database's wrong state](bugs/the-inspector-did-not-look-at-the-stored-state.md).
- [A kicked witness stopped every join of its room](bugs/a-kicked-witness-stopped-every-join-of-its-room.md).
- [Any member made a room unjoinable under `unverifiable: refuse`](bugs/any-member-made-a-room-unjoinable-for-the-module.md).
- [A liar replaced proven entries by doubted ones](bugs/a-liar-replaced-proven-entries-by-doubted-ones.md).
- [A key was missed between the check and the parking](bugs/a-key-was-missed-between-check-and-parking.md).
- [Replicas fetched all parked events for each new one](bugs/replicas-fetched-all-parked-events-for-each-new-one.md).
- [A refused copy kept an alert on](bugs/a-refused-copy-kept-an-alert-on.md).
- [A replica brought in an event under a retired key](bugs/a-replica-brought-in-an-event-under-a-retired-key.md).
- [A damaged line waited for ever](bugs/a-damaged-line-waited-for-ever.md).
- [A new key under an old ID cut a server off](bugs/a-new-key-under-an-old-id-cut-a-server-off.md).
- [A client could not get rid of another server's invite](bugs/a-client-could-not-get-rid-of-an-invite.md).
- [A contact whose last user had left stopped all sends for good](bugs/a-contact-that-had-left-stopped-all-sends.md).
- [A crossing lifted a ban by merging a message that Synapse had long stored](bugs/a-crossing-merged-a-message-and-lifted-a-ban.md).
- [After damage to `server.db` and `accept-loss`, joined users had no rooms for good](bugs/a-damaged-index-took-a-user-s-rooms.md).
- [A flipped bit took a ban out of an export](bugs/a-flipped-bit-took-a-ban-out-of-an-export.md).
- [A forged demotion had a true redaction ignored for good](bugs/a-forged-state-voided-a-true-redaction.md).
- [A new account inherited the rooms of a lost one](bugs/a-new-account-inherited-a-lost-one-s-rooms.md).
- [A kick unlocked the stranger who had registered a lost name](bugs/a-kick-unlocked-a-lost-name.md).
- [Beside an assumption, one parked event kept a replica from becoming ready after a restart](bugs/a-parked-event-kept-a-replica-unready.md).
- [A redacted topic lived on in an open invite](bugs/a-redacted-topic-lived-on-in-an-invite.md).
- [A joined user's join got 503 for good once the other servers had vanished](bugs/a-repeated-join-waited-for-vanished-servers.md).
- [A stuck resident that restarted before its Synapse lifted a ban there](bugs/a-restart-freed-a-stuck-resident-s-sends.md).
- [With three replicas, a second lost disk was not counted if its loss was accepted or it was taken off the list](bugs/a-second-lost-disk-was-not-counted.md).
- [After one unusual join, the small certificate held a whole chain of memberships](bugs/a-small-certificate-held-a-whole-chain.md).
- [A withdrawal brought back words that a resolved redaction had removed](bugs/a-withdrawal-brought-redacted-words-back.md).
- [A withdrawn state stayed in force through a copy of it](bugs/a-withdrawn-state-lived-on-in-a-copy.md).
- [On a member that had left, a local user's invite never ended](bugs/an-invite-never-ended-on-a-server-that-had-left.md).
- [An event that Synapse held only as an outlier passed for delivered](bugs/an-outlier-passed-for-delivered.md).
- [A room that was deleted before the upgrade came back with a snapshot from before the deletion](bugs/an-upgraded-snapshot-undid-a-deletion.md).
- [Two unforced deletions in turn destroyed acknowledged events](bugs/deletions-in-turn-destroyed-events.md).
- [A few filtered pages stopped a room for everybody](bugs/filtered-pages-stopped-a-room.md).
- [Pages of a room whose residents hung held up the user's sync for all rooms](bugs/waiting-pages-held-up-a-sync.md).
- [After a crash during a join, the user's leave got 200 and the user stayed](bugs/a-leave-after-an-interrupted-join-was-not-made.md).
- [A member's client stayed in a room for good, if its ban had crossed its new join](bugs/a-removed-member-asked-under-heads-that-it-could-not-read.md).
- [The cross-check counted a server with an old ban as agreeing, once that had restarted](bugs/a-restarted-server-agreed-although-it-held-a-ban.md).
- [A stand-in for a member acknowledged a further user's repeated join without a copy](bugs/a-stand-in-acknowledged-a-repeated-join-alone.md).
- [Forgetting a join was confirmed without a copy](bugs/forgetting-a-join-was-confirmed-without-a-copy.md).
- [One of a room's notaries alone could mislead a member](bugs/one-notary-s-word-decides.md).
- [One of three notaries could stop a member's sends or pages, double a message, or have one erased](bugs/one-of-three-notaries-could-stop-a-member.md).
- [A member handed its messages to a server that the ACL denies](bugs/a-member-handed-its-messages-to-a-denied-server.md).
- [A member's pages showed a message that evaded the first of two bans](bugs/a-member-s-pages-showed-what-evaded-the-first-of-two-bans.md).
- [A kicked member told an invited user that it had left](bugs/a-removed-member-merged-a-leave-with-its-descendant.md).
- [A server that stood in for a member stopped needing a second disk when its user joined again](bugs/a-stand-in-stopped-being-one-after-a-new-join.md).
- [A member never gave a message whose ban had lost](bugs/a-member-never-gave-a-message-whose-ban-had-lost.md).
- [A member that joined just after a backlog was stale for 40 seconds](bugs/a-join-amid-a-backlog-stayed-unmerged.md).
- [While a user joined again, its server forgot the join that was in force](bugs/a-new-join-hid-the-record-of-the-one-in-force.md).
- [The status lacked a membership that was suspended for want of witnesses](bugs/the-status-lacked-suspended-memberships.md).
- [The last server in a room could not talk, if its witness lacked the room](bugs/the-last-server-with-a-named-witness-could-not-talk.md).
- [A member whose last message's parent had vanished could neither send nor become a resident](bugs/a-vanished-parent-stopped-a-member.md).
- [A member cited an event beside its own descendant](bugs/a-member-cited-an-ancestor-beside-its-descendant.md).
- [One hostile witness stopped all of a resident's sends](bugs/one-witness-stopped-all-sends.md).
- [The last server in a room could neither talk nor leave, if it had once been a member](bugs/the-last-resident-could-not-talk.md).
- [With replicas an import still hid a lost disk, and so did a running twin](bugs/replicas-and-twins-hid-a-lost-folder.md).
- [The third replica denied a parked event](bugs/the-third-replica-denied-a-parked-event.md).
- [Own keys judged an event of a room with notaries](bugs/own-keys-judged-an-event-of-a-room-with-notaries.md).
- [A large file with its newest events first got 429 for ever](bugs/a-large-file-with-its-newest-events-first-got-429-for-ever.md).
- [A saved event was named as missing](bugs/a-saved-event-was-named-as-missing.md).
- [A rejected create event got 503 for ever](bugs/a-rejected-create-event-got-503-for-ever.md).
- [Good events were refused before their key and room](bugs/good-events-were-refused-before-their-key-and-room.md).
- [One parked room held up all others](bugs/one-parked-room-held-up-all-others.md).
- [An event awaited only one of its keys](bugs/an-event-awaited-only-one-of-its-keys.md).
- [Another key under its ID dropped a parked event](bugs/another-key-under-its-id-dropped-a-parked-event.md).
- [A refill started a room from a second create event](bugs/a-refill-started-a-room-from-a-second-create-event.md).
- [A parked room was whole nowhere](bugs/a-parked-room-was-whole-nowhere.md).
- [A refill dropped a parked event of an older room](bugs/a-refill-dropped-a-parked-event-of-an-older-room.md).
- [A guessed room version dropped a saved event](bugs/a-guessed-room-version-dropped-a-saved-event.md).
- [A decline reached nobody, and new invites then reached nobody either](bugs/a-decline-reached-nobody.md).
- [One deleted alias blocked every change of a room's addresses](bugs/a-deleted-alias-blocked-a-room-s-addresses.md).
- [A new display name got 200, and never reached a room that was briefly out of reach](bugs/a-display-name-never-reached-a-room.md).
- [The name of a user of the local API could be registered, which took over its rooms](bugs/a-forgotten-user-s-name-could-be-registered.md).
- [A removed server could ask about events after its removal](bugs/a-removed-server-could-ask-about-later-events.md).
- [The renewal of a moderator's bans undid acknowledged unbans](bugs/a-renewal-undid-an-unban.md).
- [An alias named only its own server](bugs/an-alias-named-only-its-own-server.md).
- [An invite that had ended stayed in `/sync`](bugs/an-ended-invite-stayed-in-the-sync.md).
- [An invite that was answered at once got 403, or its decline was lost](bugs/an-invite-could-not-be-answered-at-once.md).
- [Synapse's "too many requests" reached the client as 502](bugs/another-server-s-rate-limit-became-502.md).
- [A client's join got round `fetched_events`](bugs/clients-got-round-the-limit-on-fetching.md).
- [Each retry of a refused `createRoom` made another room](bugs/each-retry-of-a-creation-made-a-room.md).
- [Joins at the same time took all places for rooms, the operator's too](bugs/joins-at-once-took-all-places.md).
- [Newer power levels ended the renewal of a demoted moderator's bans](bugs/newer-power-levels-ended-a-renewal.md).
- [`keys add` passed over a file that was indented or had a byte order mark](bugs/keys-add-passed-over-an-indented-file.md).
- [An export lacked the keys that had come from notaries who are no longer believed](bugs/an-export-lacked-the-keys-of-ignored-notaries.md).
- [A second import dropped a key that the first one's room needs](bugs/a-second-import-dropped-a-key.md).
- [A restore pinned every key that had only been fetched](bugs/a-restore-pinned-every-fetched-key.md).
- [A retired key in the `keys` file signed requests](bugs/a-retired-key-in-the-keys-file-signed-requests.md).
- [A server believed its own retired key](bugs/a-server-believed-its-own-retired-key.md).
- [The inspector misnamed unbans and changes of name, and found no waiting event by a short ID](bugs/the-inspector-misnamed-unbans.md).
- [The inspector cut the order of replay silently](bugs/the-order-of-replay-was-cut-silently.md).
- [The inspector showed an assumed current state without a notice](bugs/an-assumed-current-state-had-no-notice.md).
- [A long reason left a ban's value blank in the inspector](bugs/a-long-reason-hid-a-ban.md).
- [The inspector said that a malformed event cites the wrong auth events](bugs/a-malformed-event-was-said-to-cite-wrongly.md).
- [A repair could not be copied](bugs/a-repair-could-not-be-copied.md).
- [A reload turned the current state into an earlier one](bugs/a-reload-changed-the-inspector-s-state.md).
- [A paused peer vanished from the list of peers](bugs/a-paused-peer-vanished-from-the-list.md).
- [The inspector stayed green while its server was paused](bugs/the-inspector-stayed-green-beside-a-paused-server.md).
- [A later change of the power levels was named as the cause of a reset](bugs/a-later-change-of-levels-was-blamed.md).
- [One user's unread syncs took gigabytes](bugs/unread-syncs-took-gigabytes.md).
- [`verify` did not name emptied signatures as unchecked](bugs/verify-did-not-name-emptied-signatures.md).
- [`--unverified` still used a database's keys](bugs/unverified-still-used-a-database-s-keys.md).
- [An invite that was declined out of band was a wrong verdict](bugs/a-declined-invite-was-a-wrong-verdict.md).
- [`audit` blamed sound databases after power levels were redacted](bugs/an-audit-blamed-a-sound-synapse-after-a-redaction.md).
- [A repair said that nobody had the power, beside a second creator](bugs/a-repair-overlooked-the-second-creator.md).
- [Repairs had steps that the rules reject](bugs/repairs-had-steps-that-the-rules-reject.md).
- [A second reset of an entry passed for the end of the first](bugs/a-second-reset-ended-the-first.md).
- [The inspector never showed a new event of a file or a database](bugs/the-inspector-never-read-a-room-again.md).
- [`explain` did not notice a database's wrong state](bugs/explain-did-not-look-at-the-stored-state.md).
- [`diff` missed another verdict at the newest event](bugs/diff-missed-another-verdict-at-the-head.md).
- [A reset's kind depended on the order of the lines](bugs/a-reset-s-kind-depended-on-the-order-of-lines.md).
- [`resets` missed a reset among many forward extremities](bugs/resets-looked-only-at-the-next-parents.md).
- [The inspector gave an all-clear for a room that it could not judge](bugs/the-inspector-cleared-a-room-that-it-could-not-judge.md).
- [The inspector listed other resets than the audit](bugs/the-inspector-listed-other-resets-than-the-audit.md).
- [`audit` missed the reset of an entry from before the join](bugs/an-audit-missed-the-reset-of-an-outlier.md).
- [Whoever held a dead notary's domain could make a member acknowledge a message that it never sent](bugs/a-dead-notary-s-domain-answered-for-it.md).
- [A resident said that state resolution had undone a join which the resolution kept](bugs/a-join-was-withdrawn-that-the-resolution-kept.md).
- [A member went on showing words whose redaction it had acknowledged, or had obeyed before a handover](bugs/a-member-ignored-its-own-user-s-redaction.md).
- [A member showed refused spam, and stopped its timeline, in a room with a policy server](bugs/a-member-lost-track-of-the-policy-server.md).
- [A member never fetched its feeder's new signing key](bugs/a-member-never-fetched-its-feeder-s-new-key.md).
- [A member obeyed a kicked user's backdated redaction, which residents ignored](bugs/a-member-obeyed-a-kicked-user-s-redaction.md).
- [A member's scrollback showed a banned user's state event, repeated events, and left out old redacted messages](bugs/a-member-s-scrollback-differed-from-a-resident-s.md).
- [A member showed a message that evades a ban](bugs/a-member-showed-a-message-that-evades-a-ban.md).
- [Absent witnesses stalled a member's whole feed at a kicked moderator's redaction](bugs/absent-witnesses-stalled-a-feed-at-a-redaction.md).
- [A backup took a fifth descriptor for each loaded room, and kept it](bugs/a-backup-took-a-fifth-descriptor-for-each-room.md).
- [After a deletion and a new join, a banned server ended a restored server's wait](bugs/a-deletion-let-an-old-list-of-residents-win.md).
- [After one failed write in `age_notes`, an old folder passed for the present](bugs/a-failed-note-hid-an-old-folder.md).
- [A failed fsync of a new room's file went unnoticed, and its events no longer survived a power cut](bugs/a-failed-sync-left-a-room-without-its-write-ahead-log.md).
- [A loss that was accepted without the `[client]` settings left the old registration token valid](bugs/a-loss-accepted-without-clients-left-registration-open.md).
- [One 404 from a reverse proxy ended a refill without any of the copied rows](bugs/a-proxy-s-404-ended-a-refill.md).
- [After a forgotten join, a replica never took that room again, and the other's sends got 429](bugs/a-replica-never-took-a-forgotten-room-again.md).
- [A replica that was out answered from its old state before it had caught up](bugs/a-replica-that-was-out-answered-from-its-old-state.md).
- [A replica that was out gave a backup and an export with 200, without acknowledged events](bugs/a-replica-that-was-out-gave-an-old-backup.md).
- [Two of four replicas that were cut off together denied the others' events](bugs/two-of-four-replicas-denied-the-others-events.md).
- [A returning replica raised a loss again that the operator had accepted](bugs/a-returning-replica-raised-an-accepted-loss-again.md).
- [After a rollback, the earlier program refuses clients' sync tokens](bugs/the-earlier-program-refuses-sync-tokens.md).
- [A new join missed a replica's deletion, or undid a later one](bugs/a-new-join-missed-a-replica-s-deletion-or-undid-a-later-one.md).
- [A hung replica's late answer brought back a room that another replica had deleted](bugs/a-hung-replica-s-late-answer-undid-a-deletion.md).
- [Amid an upgrade, a replica's old machine was no known loss](bugs/an-earlier-replica-noticed-no-old-machine.md).
- [A folder that was copied off a full disk stayed current](bugs/a-folder-copied-off-a-full-disk-stayed-current.md).
- [Read-only notes were not even read, so an old folder passed for current](bugs/read-only-notes-were-not-read.md).
- [A surviving replica refused even the state at an old event](bugs/a-surviving-replica-refused-the-state-at-an-old-event.md).
- [An unforced deletion destroyed the ban of the last other resident](bugs/a-deletion-destroyed-the-last-resident-s-ban.md).
- [After a restore on default settings, nobody could speak or join in a room whose only notary the server was](bugs/a-restore-on-default-settings-lost-the-notary.md).
- [On a new machine, one stale resident ended a restored server's wait, although it knew a newer one](bugs/a-stale-resident-ended-the-wait-on-a-new-machine.md).
- [One start without `--signing-key` retired the server's true key for good](bugs/a-start-without-the-key-s-flag-retired-the-key.md).
- [On a new machine, one start without the right key hid the loss of the whole disk](bugs/a-start-without-the-right-key-hid-a-lost-machine.md).
- [After a move, the old folder still passed for the present](bugs/after-a-move-the-old-folder-passed-for-the-present.md).
- [One unreadable sector kept the server from ever starting again](bugs/an-unreadable-sector-stopped-every-start.md).
- [On default settings, a folder that was put back went unnoticed](bugs/default-settings-missed-a-folder-that-was-put-back.md).
- [Over a slow link, large create events kept a restarted replica from becoming ready](bugs/large-create-events-kept-a-replica-from-becoming-ready.md).
- [Three replicas with `copies = 3` got ready, and could never acknowledge anything](bugs/more-copies-than-replicas-got-ready.md).
- [After a deletion on all replicas, a new join succeeded, and then no send did](bugs/no-send-worked-after-a-deletion-and-a-new-join.md).
- [One liar had the module skip its check, on default settings](bugs/one-liar-had-the-module-skip-its-check.md).
- [A verified join left out a member that every Synapse has](bugs/a-verified-join-left-out-a-member.md).
- [One question from a banned server held a room for eight seconds](bugs/one-question-held-a-room-for-eight-seconds.md).
- [Rooms with hidden history were never unloaded](bugs/rooms-with-hidden-history-stayed-loaded.md).
- [With over 32 residents, a restored server waited for the operator although all were up](bugs/over-32-residents-needed-the-operator.md).
- [The contact counted as a witness that an event is redacted](bugs/the-contact-witnessed-its-own-redaction.md).
- [A server was never told that its invite had been taken back](bugs/the-end-of-an-invite-was-never-told.md).
- [A verified join put redacted content into Synapse](bugs/the-module-put-redacted-content-into-synapse.md).
- [The module said "verified" before it had checked the members](bugs/the-module-said-verified-before-the-members.md).
- [What was queued for a Synapse that we had banned was lost with a disk, or by a move](bugs/a-banned-synapse-s-queue-was-lost.md).
- [A continued export never gave content that had come late](bugs/a-continued-export-lacked-late-content.md).
- [A source could erase any message for good by forged power levels](bugs/a-forged-state-erased-a-resolved-message.md).
- [A server that was over its budget was told that an event did not exist](bugs/a-server-over-its-budget-was-denied-an-event.md).
- [A server that had left a room went on telling strangers that it was public](bugs/a-server-that-had-left-called-a-room-public.md).
- [A resident that was merely down kept redacted words, if the redaction was redacted too](bugs/a-server-that-was-down-kept-redacted-words.md).
- [A redaction between two gaps was never obeyed](bugs/a-skipped-redaction-hid-nothing.md).
- [A Synapse that missed the one greeting stayed silent](bugs/a-synapse-that-missed-the-greeting-stayed-silent.md).
- [A Synapse whose kick was undone by a merge was sent nothing more](bugs/a-synapse-whose-kick-was-undone-was-sent-nothing.md).
- [A withdrawal obeyed a redaction that the server had rightly ignored](bugs/a-withdrawal-obeyed-an-ignored-redaction.md).
- [After a withdrawal, `hierarchy` answered a server that was banned beyond the gap](bugs/a-withdrawal-showed-a-banned-server-the-topic.md).
- [After a withdrawal, everything between two gaps was gone from the timeline and the export](bugs/a-withdrawal-took-the-messages-between-two-gaps.md).
- [The proof of a purged room kept a later join partial](bugs/an-old-proof-kept-a-later-join-partial.md).
- [A Synapse without the module's folder took a false state silently](bugs/a-lost-proof-let-a-false-state-into-synapse.md).
- [A second user's join left a room partial until a restart](bugs/a-second-join-left-a-room-partial.md).
- [A contact kept a room partial with one spoilt signature](bugs/a-spoilt-signature-kept-a-room-partial.md).
- [After damage to a room's file, nothing was sent to Synapse any more](bugs/damage-took-the-list-of-followers.md).
- [One room's trouble failed Synapse's whole transaction, so a ban in another never arrived](bugs/one-room-s-trouble-failed-a-whole-transaction.md).
- [One witness of two lifted a ban in Synapse](bugs/one-witness-of-two-lifted-a-ban-in-synapse.md).
- [One failed request made the module drop a ban, and say "verified"](bugs/one-failed-request-made-the-module-drop-a-ban.md).
- [A proxy's 404 ended the wait after a loss, and an emptied server's 404 made another caught up](bugs/a-404-passed-for-a-server-s-word.md).
- [`audit` reported no reset when a banned user undid the ban by a backdated join](bugs/a-backdated-join-hid-an-undone-ban.md).
- [A crowd of connections made the server exit with "storage failure"](bugs/a-crowd-of-connections-passed-for-a-failed-disk.md).
- [A kicked and demoted moderator erased other users' messages](bugs/a-demoted-moderator-erased-messages.md).
- [The version of `lru` in use was unsound](bugs/a-dependency-was-unsound.md).
- [A join right after the user's own leave got 200, and the user stayed out](bugs/a-join-right-after-a-leave-lost.md).
- [A kick beside a ban lifted that ban](bugs/a-kick-beside-a-ban-lifted-it.md).
- [A message of 44 KB in Russian was refused as too large](bugs/a-long-escaped-message-was-refused.md).
- [The retry of a refused write got a final answer from one disk](bugs/a-retry-was-answered-from-one-disk.md).
- [An acknowledged message stayed with a banned witness, and was offered to no other](bugs/a-banned-witness-kept-a-member-s-event.md).
- [A member with a full timeline never became a resident while its room was busy](bugs/a-busy-room-kept-a-member-from-becoming-a-resident.md).
- [A join that went on after a crash said `verified`, although its user had been kicked meanwhile](bugs/a-continued-join-was-verified-after-a-kick.md).
- [A room's creator could not accept an invite back by a join](bugs/a-creator-could-not-accept-an-invite.md).
- [A member that caught up hid a goodbye for good, which every resident showed](bugs/a-frame-with-a-hole-hid-a-goodbye.md).
- [A handover skipped messages after a lost join, and repeated one from another side, without `limited`](bugs/a-handover-skipped-or-repeated-messages.md).
- [A resident answered a kicked user's join with 200, and made none](bugs/a-join-after-a-kick-was-never-made.md).
- [A room that had just been joined was gone after one lost disk, while its join said `resident`](bugs/a-join-s-record-outlasted-its-room.md).
- [After a long partition, a true join's users were told with 403 that it was wrong](bugs/a-lost-join-was-called-wrong.md).
- [A member answered a change of state with an old event, and the change was never made](bugs/a-member-answered-a-change-back-with-an-old-event.md).
- [A member forgot a ban and said `caught_up`, after three minutes beside a lagging resident](bugs/a-member-forgot-a-ban-beside-a-lagging-resident.md).
- [Members gave events a second time that had left their timelines, without `limited`](bugs/a-member-gave-forgotten-events-again.md).
- [A member's acknowledged message never reached the room, once its notary and its feeder were banned](bugs/a-member-s-event-stayed-on-a-banned-side.md).
- [A member's join stayed parked on its replicas for ever](bugs/a-member-s-join-stayed-parked-on-its-replicas.md).
- [A member's join stayed `verified` after its user's ban, if another user stayed](bugs/a-member-s-join-stayed-verified-after-a-ban.md).
- [A member refused a message with a plain 403, and it was in the room all the same](bugs/a-member-s-refusal-did-not-name-its-event.md).
- [When a member's first user joined again, another user's waiting message was dropped with a false 403](bugs/a-new-join-dropped-another-user-s-message.md).
- [A member believed a notary that had left the room, so a retry made a second event](bugs/a-notary-that-had-left-doubled-a-retry.md).
- [A member that had become a resident to check the notaries acknowledged events on its own disk alone](bugs/a-resident-by-necessity-lost-an-event.md).
- [A resident fell back to its old membership once witnesses were named again](bugs/a-resident-fell-back-to-its-old-membership.md).
- [After `forget-join`, the retry of an undelivered send got 503 for good](bugs/a-retry-after-forget-join-got-503-for-good.md).
- [The retry of a message that had crossed a kick got 503 for good](bugs/a-retry-beside-a-kick-got-503-for-good.md).
- [Behind the supplied HAProxy settings, the guide's backup got 200 with half of the rooms](bugs/a-backup-through-the-balancer-had-half-of-the-rooms.md).
- [A clean stop could end a known loss, and the server then denied its own ban](bugs/a-clean-stop-ended-a-known-loss.md).
- [The guide's steps for deleting a room destroyed acknowledged events that had not left yet](bugs/a-deletion-destroyed-undelivered-events.md).
- [On a server with over 4,096 rooms, a replica that had been away deleted a live room](bugs/a-forgotten-undeletion-cost-a-live-room.md).
- [A refill destroyed the content that an assumed redaction only hid](bugs/a-refill-destroyed-hidden-content.md).
- [A refilled replica was ready without the acknowledged events between two gaps](bugs/a-refill-lost-the-events-between-two-gaps.md).
- [After an assumption by hand on one replica, the others never became ready after a restart](bugs/a-replica-never-became-ready-beside-an-assumption.md).
- [A replica that had deleted a room vouched for a restored server's old copy of it](bugs/a-replica-without-the-room-vouched-for-an-old-copy.md).
- [A restored replica told an intact one that it had lost its disk, and both waited for the operator](bugs/a-restored-replica-told-an-intact-one-of-a-loss.md).
- [A replica that was put back on the list deleted a restored room, with its newer events](bugs/a-returning-replica-deleted-a-restored-room.md).
- [A member showed events twice after its `server.db` was deleted](bugs/a-salvaged-timeline-showed-events-twice.md).
- [An answer that was being read slowly was cut off as idle](bugs/a-slow-reader-was-taken-for-idle.md).
- [A stuck room kept out the one server that had its missing events](bugs/a-stuck-room-kept-out-the-server-with-its-cure.md).
- [A demoted moderator's backdated kick shut an honest server out](bugs/a-backdated-kick-shut-an-honest-server-out.md).
- [A backup lacked rooms, failed for an unreadable one, or brought back a deleted one](bugs/a-backup-had-the-wrong-rooms.md).
- [A backup listed a room without its file or its deletion](bugs/a-backup-listed-a-room-without-its-file.md).
- [A backup of a damaged file got 200](bugs/a-backup-of-a-damaged-file-got-200.md).
- [One user's request stopped all of a member's sends in a room for good](bugs/a-bad-event-blocked-a-members-outbox.md).
- [A ban was undone that came while dummy events went before its sender's own ban](bugs/a-ban-amid-the-merges-was-undone.md).
- [After a lost disk, `/sync` gave a ban a second time without `limited`](bugs/a-ban-came-twice-without-limited.md).
- [On a member, a ban ended only the last of two invites](bugs/a-ban-ended-one-of-two-invites-on-a-member.md).
- [A server showed a ban and did not obey it, because the ban failed in the replay of unmerged events](bugs/a-ban-failed-only-in-the-replay.md).
- [A member without power could make the admin's next ban get 200 and never exist](bugs/a-ban-got-200-and-was-never-made.md).
- [A member's ban of a moderator undid that moderator's bans in a crowd that nobody could merge](bugs/a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md).
- [`audit` passed a room whose ban had vanished with a branch that was older than a gap](bugs/a-ban-vanished-behind-a-gap.md).
- [`audit` passed a room whose ban had vanished with a forward extremity, and called the ban wrong while it was still there](bugs/a-ban-vanished-with-its-forward-extremity.md).
- [A banned member of a world-readable room never said that it was out](bugs/a-banned-member-of-a-readable-room-did-not-say-so.md).
- [The banned server itself ended the wait of a restored server, and read on](bugs/a-banned-server-ended-the-wait.md).
- [A banned server got a user back into a closed room through a resident that was fetching the history](bugs/a-banned-server-got-in-through-a-newcomer.md).
- [A banned server had a second in which to deliver a backdated join](bugs/a-banned-server-had-a-second-to-get-back-in.md).
- [A banned server ended a restored server's wait, if the honest residents were silent for 10 seconds](bugs/a-banned-server-outwaited-the-honest-ones.md).
- [A message that came blank came blank a second time](bugs/a-blank-message-came-blank-again.md).
- [`audit` passes a database that has dropped a branch older than a gap, whose state should have won against a concurrent change](bugs/a-branch-behind-a-gap-is-not-missed.md).
- [A planned demotion still undid the server's own acknowledged bans, if they kept coming or overtook a retry](bugs/a-busy-moderator-lost-acknowledged-bans.md).
- [A Synapse that was banned during its join is not told while the room is busy](bugs/a-busy-room-puts-off-the-repeat-of-a-ban.md).
- [After a heal, a request that changed state back got 200 and made no event](bugs/a-change-back-was-taken-for-a-retry.md).
- [A state event without a `txn_id` merged no lagging branch, so banning a moderator undid its ban](bugs/a-check-for-a-retry-used-up-a-due-merge.md).
- [Checking a `checkpoint` certificate could cost more than resolving the whole room](bugs/a-checkpoint-cost-more-than-resolving.md).
- [An acknowledged event was dropped as rejected, although an acknowledged child waited for it](bugs/a-cited-event-was-dropped.md).
- [A moderator and members that claimed a backlog kept a ban out of new events for two minutes](bugs/a-claimed-backlog-keeps-bans-unmerged.md).
- [In a quiet large room, a claimed backlog kept a far ban from members for a minute or more](bugs/a-claimed-backlog-kept-a-ban-from-members.md).
- [A client with lazy members never learnt of bans while it was away, or out of the room](bugs/a-client-that-was-away-missed-bans.md).
- [With the module, a contact could blank our own join, and the join was called verified](bugs/a-contact-blanked-our-own-join.md).
- [A contact chose the room version, and the newcomer called a false state recomputed](bugs/a-contact-chose-the-room-version.md).
- [A contact that was in no room took gigabytes of a joining server's memory](bugs/a-contact-filled-a-joining-server-s-memory.md).
- [A contact could leave a bad signature on a newcomer's create event](bugs/a-contact-left-a-bad-signature-on-a-create-event.md).
- [A contact smuggled a redaction into a join that the module called verified](bugs/a-contact-smuggled-a-redaction-into-a-verified-join.md).
- [An export that was continued after a lost disk silently lacked events](bugs/a-continued-export-lacked-events.md).
- [A copy that a replica had parked from gossip first was never handed back](bugs/a-copy-parked-from-gossip-was-not-handed-back.md).
- [A creator who had left a private room could read it whenever it liked](bugs/a-creator-who-had-left-read-the-room.md).
- [An event that was sent just before a gap was crossed left the state, and reached nobody](bugs/a-crossing-dropped-an-acknowledged-event.md).
- [A crowd of joins kept a member's moderator from kicking anybody](bugs/a-crowd-of-joins-kept-a-member-from-kicking.md).
- [In a room where no resident's user may send messages, members never caught up with a burst of joins](bugs/a-crowded-room-in-which-nobody-may-speak-left-members-behind.md).
- [A file that was cut inside a large row kept the server from ever starting](bugs/a-cut-file-stopped-a-server.md).
- [A file that broke off in the middle of a line was called current](bugs/a-cut-file-was-called-current.md).
- [A redaction left its words in `damaged/`](bugs/a-damaged-file-kept-redacted-words.md).
- [A damaged write-ahead log was neither salvaged nor kept if its count was lost too](bugs/a-damaged-log-without-its-count-was-dropped.md).
- [A room that all replicas had lost waited for ever, although another resident had it whole](bugs/a-damaged-room-asked-none-of-its-residents.md).
- [An acknowledged decline stayed on a server that had left the room](bugs/a-decline-stayed-on-a-server-that-had-left.md).
- [One deeply nested key document made `keys fetch` lose everybody's keys](bugs/a-deep-key-document-spoilt-all-keys.md).
- [A deeply nested JSON5 file aborted the offline commands](bugs/a-deep-scenario-overflowed-the-stack.md).
- [A name that was delegated to an honest server spent that server's shares](bugs/a-delegated-name-spent-another-server-s-shares.md).
- [What was deleted during a backup stayed in `server.db`](bugs/a-deletion-during-a-backup-stayed-on-the-disk.md).
- [During a slow heal, a demotion lifted bans that the server had shown for over 30 seconds](bugs/a-demotion-in-a-slow-heal-lifted-bans.md).
- [A denied moderator could put a server in doubt by banning a user that does not exist](bugs/a-denied-moderator-put-a-server-in-doubt.md).
- [A ban that had failed was not obeyed when a later event made the resolution uphold it](bugs/a-failed-ban-was-not-looked-at-again.md).
- [A failed join passed on any one contact's error](bugs/a-failed-join-passed-on-any-contacts-error.md).
- [A resident showed a banned user's messages while the ban was on a far branch](bugs/a-far-ban-hid-no-messages.md).
- [A feed never used a witness that had joined the room after it began](bugs/a-feed-never-used-a-later-witness.md).
- [A feeder kept a lagging message from a member for as long as the room was quiet](bugs/a-feeder-holds-back-a-lagging-message.md).
- [A hostile feeder could show a member's client old messages a second time](bugs/a-feeder-showed-forgotten-events-again.md).
- [A member acknowledged an event on its feeder's word, so one lost disk lost it](bugs/a-feeders-word-acknowledged-an-event.md).
- [A first sync left out rooms that were catching up, or had a loss](bugs/a-first-sync-left-out-unread-rooms.md).
- [In a large file, one flipped bit dropped an acknowledged ban, and no loss was named](bugs/a-flipped-inner-key-hid-a-ban.md).
- [A member without power could still have messages refused, if an honest moderator's bans arrived late or looked older](bugs/a-flood-delays-honest-bans-into-a-heal.md).
- [Members without power could have a resident refuse all messages, by using an honest moderator's bans](bugs/a-flood-made-a-heal-of-honest-bans.md).
- [A member without power took a ban out of the current state](bugs/a-flood-took-a-ban-out-of-the-present.md).
- [A member without power took an entry out of the current state](bugs/a-flood-took-a-topic-out-of-the-present.md).
- [An old folder under a new path passed for current](bugs/a-folder-under-a-new-path-found-no-notes.md).
- [A Matrix server got no events while the one resident that knew of it was down](bugs/a-follower-is-known-to-one-resident-alone.md).
- [Any member could keep the creator's server from sending dummy events](bugs/a-forged-first-join-stopped-a-creators-dummy-events.md).
- [A resident could not answer a retry from its time as a member without its old witnesses](bugs/a-former-member-s-retry-needed-its-witnesses.md).
- [A fraud proof from a private room was given to anybody in a public one](bugs/a-fraud-proof-left-its-room.md).
- [`roomstate key` panicked if it could not write to its output](bugs/a-full-output-made-key-panic.md).
- [A further user's join ended with the first user's error](bugs/a-further-user-got-the-first-user-s-error.md).
- [A further user's join was judged by the copy of a room that its server had left](bugs/a-further-user-joined-a-room-that-was-left.md).
- [One room with a gap stopped everything from that Synapse, in all rooms](bugs/a-gap-in-one-room-stopped-all-rooms.md).
- [A gap was never crossed if one of our two users was kicked within it](bugs/a-gap-was-not-crossed-after-one-user-s-kick.md).
- [Another user's leave made a resident forget its waiting kick](bugs/a-guest-s-leave-hid-a-waiting-kick.md).
- [After a heal, a server's next event passed over its own acknowledged events, and undid them](bugs/a-heal-passed-over-own-events.md).
- [After a large heal, all that a resident sends is left out of the others' events and of members' state for ten minutes](bugs/a-healed-resident-s-events-are-held-back.md).
- [A server showed a ban, and still let the banned server read and talk](bugs/a-held-ban-was-not-obeyed.md).
- [An invite that Synapse gave redacted stopped a room for good](bugs/a-hidden-invite-stopped-a-synapse-room.md).
- [A member split a room that hides its history, with a message that counts only as a whole copy](bugs/a-hidden-odd-message-split-a-room.md).
- [A join claimed a copy that its record did not have yet](bugs/a-join-claimed-a-copy-that-its-record-lacked.md).
- [A join that a contact leaves waiting while we fetch the history outlasts its server's ban](bugs/a-join-from-a-contact-outlasts-a-ban.md).
- [A join that was left waiting while a room caught up outlasted its server's ban](bugs/a-join-from-catching-up-outlasted-a-ban.md).
- [A request for a join never ended if its user left during stage 2](bugs/a-join-request-never-ended-after-a-leave.md).
- [A server without witnesses called its join "verified" after a ban, for as long as it fetched the history](bugs/a-join-stayed-verified-after-a-ban-during-the-fetch.md).
- [A join that a replica handed back stayed withdrawn until the next restart](bugs/a-join-that-came-back-before-its-room-was-not-watched.md).
- [A member stayed out of a room in which one of its users had just joined](bugs/a-join-that-crossed-a-leave-left-its-member-out.md).
- [A verified join stood although only a removed resident had taken it](bugs/a-join-that-no-server-of-the-room-took-stood.md).
- [A resident undid its user's kick with a join that nobody had asked for](bugs/a-join-that-nobody-asked-for-undid-a-kick.md).
- [A refused join brought a deleted room back, and a join beside a deletion was stuck](bugs/a-join-undid-a-deletion-too-early.md).
- [A join through this server alone was refused in a restricted room](bugs/a-join-via-oneself-had-no-authoriser.md).
- [A join was acknowledged before its key was on the disk](bugs/a-join-was-acknowledged-before-its-key-was-saved.md).
- [A join was withdrawn for a second, although nothing had undone it](bugs/a-join-was-withdrawn-as-it-was-merged.md).
- [After a join that got 200, its user was refused, and a leave got 200 without leaving](bugs/a-joined-user-was-refused-until-the-history-came.md).
- [A Synapse ignored the events that we sent while it was still joining](bugs/a-joining-synapse-ignored-our-first-events.md).
- [Any server's key document could plant keys for other servers in a keys file](bugs/a-key-document-planted-keys-for-others.md).
- [A stranger split a room with a key document that only its first reader could parse](bugs/a-key-document-split-a-room.md).
- [A resident that Synapse had kicked behind a gap stayed joined](bugs/a-kick-behind-a-gap-went-unnoticed.md).
- [A kick was called undone although its user was still out of the room](bugs/a-kick-beside-a-ban-was-called-undone.md).
- [A member's last user could never scroll back, if its kick had crossed a message](bugs/a-kick-beside-a-message-stopped-a-member-s-pages.md).
- [A member's kick of a moderator undid a ban that the member had shown](bugs/a-kick-in-a-crowd-undid-a-ban.md).
- [A kicked moderator's unban on a far branch had a banned user's message shown](bugs/a-kicked-moderator-s-unban-showed-a-message.md).
- [A pushed knock and its withdrawal behind a far leave got 503 for as long as the room was quiet](bugs/a-knock-behind-a-far-leave-is-put-off.md).
- [A banned server got a user back into a closed room, as an ancestor of a knock or of a waiting message](bugs/a-knock-brought-a-backdated-join.md).
- [A kicked moderator's knock on a fork got its backdated redaction obeyed](bugs/a-knock-on-a-fork-hides-a-kick.md).
- [A feeder that lagged moved a member's state backwards](bugs/a-lagging-feeder-moved-a-member-back.md).
- [After creating a room with a very large create event, the server never started again](bugs/a-large-create-event-stopped-a-server.md).
- [A large or growing crowd was not merged before a moderator's ban, which then undid that moderator's bans](bugs/a-large-crowd-was-not-merged-at-all.md).
- [A large file's wrong pointer was found only after the start, and a wrong free list never](bugs/a-large-file-s-structure-was-checked-late.md).
- [The last draft of a planned demotion undid another server's bans that this server had already shown](bugs/a-last-draft-undoes-bans-that-were-shown.md).
- [A retry made a second event, because the first one's copy arrived after the refill](bugs/a-late-copy-doubled-a-retry.md).
- [A late leave hid a kick, so that the kicked server read on](bugs/a-late-leave-hid-a-kick.md).
- [A resident's late retry lifted a later ban, and so did a slow invite and a crowd that overtook a plan](bugs/a-late-retry-lifted-a-ban.md).
- [A replica that is added after a loss lets an old export pass for the present](bugs/a-later-replica-passes-an-old-export.md).
- [Crossing a gap hid all that a user had said, if that user left within the gap](bugs/a-leave-in-a-gap-hid-all-earlier-messages.md).
- [A leave that another server had spoilt was acknowledged, and never counted](bugs/a-leave-of-another-version-was-acknowledged.md).
- [A server that had left a room called its old state complete](bugs/a-left-room-was-called-current.md).
- [An event whose line had a spoilt beginning was passed over](bugs/a-line-with-a-spoilt-beginning-was-passed-over.md).
- [`resolve --gaps` listed nothing and exited with 0 when a key was missing](bugs/a-list-of-gaps-passed-over-unusable-events.md).
- [While a room was loading, the server named too few of the replicas that it was waiting for](bugs/a-loading-room-awaited-no-replica.md).
- [A far side that took over ten minutes to fetch never got back in](bugs/a-long-far-side-never-got-back-in.md).
- [A member that keeps the whole state gave redacted words after a gap that was too large to fill](bugs/a-long-gap-left-redacted-state-on-a-member.md).
- [A newcomer never got in if its contact was lost after the join, or had built on a bad signature](bugs/a-lost-contact-kept-a-newcomer-out.md).
- [A server took its lost key back from a replica although `borrow_keys` was off](bugs/a-lost-key-was-borrowed-against-the-settings.md).
- [A lost page of a room's file also cost the intact events that cited it](bugs/a-lost-page-cost-the-next-event.md).
- [A resident without replicas never refilled a lost room if its neighbours restarted](bugs/a-lost-room-knew-nobody-to-ask.md).
- [A lying witness and one that lacks a ban moved a member off that ban](bugs/a-lying-witness-moves-a-member-off-a-ban.md).
- [A member threw an acknowledged message away because another user's event was refused](bugs/a-member-dropped-an-acknowledged-event.md).
- [After a lost disk, a member forgot the transaction IDs that it had used under an earlier version](bugs/a-member-forgot-the-transaction-ids-of-an-earlier-version.md).
- [One transaction ID made two events on a member that had kept its disk](bugs/a-member-freed-a-used-transaction-id.md).
- [A member lacked a ban and said `stale: false`](bugs/a-member-lacked-a-ban-and-was-not-stale.md).
- [After a heal a member moved to heads that lacked a ban which it had shown](bugs/a-member-moved-to-heads-without-a-ban-it-had-shown.md).
- [A member's client never got the content of a message that first came redacted](bugs/a-member-never-got-late-content.md).
- [A member whose witnesses fell silent at the wrong moment never showed its removal](bugs/a-member-never-learnt-who-had-removed-it.md).
- [A member obeyed other redactions than the residents](bugs/a-member-obeyed-other-redactions-than-residents.md).
- [A member stayed removed after the resolution had brought its user back](bugs/a-member-stayed-removed-after-a-merge-undid-that.md).
- [A member that had lost its disk made a second event for a retry](bugs/a-member-that-joined-again-sent-a-retry-again.md).
- [A member that had lost its row of progress stayed unready, and kept redacted words](bugs/a-member-without-its-progress-stayed-unready.md).
- [A member that was restarted without witnesses denied its own events](bugs/a-member-without-witnesses-denied-its-events.md).
- [After damage to a member's database, a redaction left its words on the disk](bugs/a-members-damaged-file-kept-redacted-words.md).
- [A member's event never reached a Synapse that its resident had not heard of yet](bugs/a-members-event-missed-a-new-synapse.md).
- [After an old disk, a member's token skipped and repeated events](bugs/a-members-token-skipped-events-after-an-old-disk.md).
- [A message with a list in `content.redacts` cut every Synapse off from the room](bugs/a-message-with-redacts-cut-synapses-off.md).
- [A mirror forgot its doubt when the server that refused it went down](bugs/a-mirror-forgot-its-doubt-when-its-refuser-went-down.md).
- [A resident that all its contacts refused called its state the present](bugs/a-mirror-s-refusal-raised-no-doubt.md).
- [A mirror that had every event stayed in doubt about a dead server](bugs/a-mirror-stayed-in-doubt-about-a-dead-server.md).
- [A mirror stopped for good at the first event that it might not read](bugs/a-mirror-stopped-and-did-not-say-so.md).
- [After one join of a room that declared an unsupported version, the server never started again](bugs/a-mislabelled-room-stopped-a-server.md).
- [A real missing ancestor was now and then left out of a request](bugs/a-missing-ancestor-fell-between-two-lists.md).
- [A resident that lacked one key stopped for good, and called its old state complete](bugs/a-missing-key-hid-a-gap.md).
- [A hostile moderator could have the residents of a large room refuse messages and joins](bugs/a-moderator-s-backlog-stops-messages.md).
- [A ban of a moderator still undoes that moderator's bans beside a very large crowd or a far branch](bugs/a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md).
- [A moderator's large bans put off its own ban, and a flood the closing of a room](bugs/a-moderator-s-large-bans-put-off-its-own-ban.md).
- [The script that moves rooms passed, and dropped events behind an assumption](bugs/a-move-dropped-events-behind-an-assumption.md).
- [A move obeyed a redaction that the server had ignored](bugs/a-move-obeyed-an-ignored-redaction.md).
- [A new key and an older backup shut a notary out of its own room](bugs/a-new-key-shut-a-notary-out.md).
- [An emptied server took a new replica's old copy of a room for the present](bugs/a-new-replica-s-old-copy-passed-for-the-present.md).
- [A new resident's `explain` called an event unknown whose state it was giving](bugs/a-new-resident-called-an-answered-event-unknown-in-explain.md).
- [A new resident denied an event whose state it had given as a member](bugs/a-new-resident-denies-what-it-had-resolved.md).
- [A server that had just become a resident gave a state whose `history` link was 404](bugs/a-new-resident-gave-a-link-that-it-could-not-serve.md).
- [A new Synapse's first message got 200 and was dropped](bugs/a-new-synapse-s-first-message-was-dropped.md).
- [With `--believe-notaries`, a real event verified under an invented create event](bugs/a-notaries-file-pinned-an-invented-room.md).
- [A notary's imported key vouched for any server if the present key had the same ID](bugs/a-notary-s-replaced-key-vouched.md).
- [With the module, one padded event failed a join although the witnesses had a good copy](bugs/a-padded-copy-failed-a-verified-join.md).
- [A hostile template made a resident sign an event that no other server could read](bugs/a-padded-template-split-a-room.md).
- [A page of a gap showed a banned user's messages after the ban](bugs/a-page-showed-messages-after-their-ban.md).
- [An acknowledged event that was parked got 404 from every endpoint but one](bugs/a-parked-event-was-denied.md).
- [An acknowledged parked event was dropped when its key came](bugs/a-parked-event-was-dropped.md).
- [`resolve` and `import` passed over a part of a file, and exited with 0](bugs/a-part-of-a-file-was-passed-over.md).
- [After a join through Synapse, a resident had a blank ACL and blank encryption, and handed them on](bugs/a-plain-join-left-the-state-blank.md).
- [A demotion that had waited as a plan undid a ban that was acknowledged meanwhile](bugs/a-planned-demotion-undid-a-ban.md).
- [A create event that Synapse accepts was rejected](bugs/a-port-in-other-digits-was-rejected.md).
- [After a lost disk, a posted export passed for the present](bugs/a-posted-export-passed-for-the-present.md).
- [A member that became a resident served words that it had erased](bugs/a-promotion-brought-back-redacted-words.md).
- [A member's copy of the state could outlast its promotion, and nothing erased from it](bugs/a-promotion-left-a-copy-of-the-state.md).
- [`audit` says that a sound database lacks a forward extremity, after a purge has deleted an event that lied about its depth](bugs/a-purged-child-looks-like-a-lost-row.md).
- [A question about the current state stopped a room that had many or old forward extremities](bugs/a-question-about-many-heads-froze-the-room.md).
- [A caller over QUIC could have its requests counted against another's address](bugs/a-quic-caller-chose-its-address.md).
- [In a quiet room with more than 19 forward extremities, members never caught up](bugs/a-quiet-crowded-room-left-members-behind.md).
- [A redaction that was itself redacted no longer held on a refilled server](bugs/a-redacted-redaction-was-undone-by-a-refill.md).
- [A refill deleted a room again whose deletion had been undone](bugs/a-refill-deleted-a-room-again.md).
- [A wiped replica never became ready if it had held an imported room whose servers were gone](bugs/a-refill-lacked-imported-keys.md).
- [A refill left a waiting event blank, although a replica had its content](bugs/a-refill-left-a-waiting-event-blank.md).
- [A refilled server that could not hold every room was ready, and denied acknowledged events](bugs/a-refill-left-out-rooms.md).
- [A refill passed over a replica's waiting events whose key it lacked](bugs/a-refill-passed-over-waiting-events-without-a-key.md).
- [A retry after a lost disk makes a second event, if only another resident had the first](bugs/a-refused-event-comes-back-and-doubles-a-retry.md).
- [A refused import deleted a running server's write-ahead log](bugs/a-refused-import-deleted-a-running-server-s-log.md).
- [A server that was shown as having left went on reading, because it had joined again on the same old fork](bugs/a-rejoin-on-an-old-fork-hid-a-leave.md).
- [Nobody built on an honest relay's merge after it had passed on a stranger's](bugs/a-relay-answered-for-a-stranger-s-merges.md).
- [A relay could blank a message for good in a resident's timeline](bugs/a-relay-blanked-a-message-in-a-timeline.md).
- [An acknowledged, rejected event was dropped although it was cited, because a stranger had relayed it](bugs/a-relayed-event-was-dropped-although-cited.md).
- [A member's overtaken kick was made anew as an unban, and overtaken power levels undid a demotion](bugs/a-remade-kick-lifted-a-ban.md).
- [A server stayed shut out although its own events had undone its removal](bugs/a-removal-that-own-events-undid-stayed.md).
- [Two honest residents differed for good once one took the other for removed](bugs/a-removal-was-undone-on-one-side-only.md).
- [A removed member's last pages showed a kicked user's message, and obeyed a demoted moderator](bugs/a-removed-member-obeys-a-demoted-moderator.md).
- [A member that was removed on another branch showed the messages of a user whose ban it had shown](bugs/a-removed-member-showed-a-banned-users-messages.md).
- [A resident that was removed behind a gap acknowledged messages that reached nobody](bugs/a-removed-resident-acknowledged-messages.md).
- [A kicked or banned server read all later messages of a knock room](bugs/a-removed-server-widened-what-it-may-read.md).
- [A repair brought back a replaced or withdrawn assumption, although the room's file was intact](bugs/a-repair-brings-back-a-replaced-assumption.md).
- [A repair brought back a withdrawn assumption, although the withdrawal was intact](bugs/a-repair-brought-back-a-withdrawn-assumption.md).
- [A repair of `server.db` deleted a room that the operator had brought back](bugs/a-repair-deleted-a-room-again.md).
- [A repair told the admin to send an ACL that denies every server](bugs/a-repair-sent-an-empty-acl.md).
- [A repaired server without replicas never asked again for the keys that it had lost](bugs/a-repaired-server-did-not-seek-its-keys.md).
- [A repaired server was ready without its events' keys, and the next lost disk ended the room](bugs/a-repaired-server-was-ready-without-its-keys.md).
- [A repeated join claimed a copy that was never made](bugs/a-repeated-join-claimed-a-copy.md).
- [A kicked moderator got a redaction obeyed by repeating its join on a fork](bugs/a-repeated-join-got-a-redaction-past-a-kick.md).
- [`audit` missed a reset if the merging event was rejected](bugs/a-reset-at-a-rejected-merge-was-missed.md).
- [A resident kept a message blank for minutes or days, although others had it whole](bugs/a-resident-kept-a-message-blank.md).
- [After a join was forgotten and made again, nothing was sent to Synapse until a restart](bugs/a-second-join-sent-nothing-to-synapse.md).
- [Ten seconds without the source made an assumption where there was no gap](bugs/a-short-outage-passed-for-a-gap.md).
- [One message from a stuck resident lifted a ban on Synapse](bugs/a-stuck-resident-s-message-lifted-a-ban.md).
- [A server that was stuck in a space let a banned user into a restricted room](bugs/a-stuck-server-vouched-for-a-banned-user.md).
- [One transaction that a proxy refused as too large stopped a follower's room for good](bugs/a-transaction-that-was-too-large-stopped-a-room.md).
- [Withdrawing an assumption made by hand lost a ban that was not yet delivered](bugs/a-withdrawal-lost-an-undelivered-ban.md).
- [An event that was sent just after a withdrawal was never delivered, and left the state](bugs/an-event-sent-after-a-withdrawal-was-never-delivered.md).
- [An event that Synapse dropped after its 200 was never sent again](bugs/an-event-that-synapse-dropped-was-never-sent-again.md).
- [A user could make events that split the room for good](bugs/a-user-could-make-events-that-split-the-room.md).
- [Events that nobody had asked for lifted bans, and two guards went too far](bugs/unasked-events-lifted-bans.md).
- [An event that was overtaken twice went out without the policy server's signature](bugs/an-overtaken-event-went-out-unsigned.md).
- [The ban of a local user who kept talking went out without the policy server's signature](bugs/a-talking-user-s-ban-went-out-unsigned.md).
- [A user who joined just as its server's last user went was told that the server had left](bugs/a-user-who-joined-as-the-last-left-was-refused.md).
- [A member could not become a resident once its first residents or its first user had gone](bugs/an-old-member-could-not-become-a-resident.md).
- [`auto_join` left a member as it was, and stopped following upgrades](bugs/auto-join-lost-its-way.md).
- [Any user could make members drop their timelines](bugs/backdated-events-emptied-members-timelines.md).
- [After a wrong clock, an old deletion removed a room that had been imported or restored since](bugs/a-wrong-clock-let-an-old-deletion-win.md).
- [An assumption was confirmed without copies of its events](bugs/an-assumption-was-confirmed-without-its-events.md).
- [A confirmed deletion on a restored server was undone by an earlier undeletion](bugs/an-earlier-undeletion-undid-a-confirmed-deletion.md).
- [An empty folder at a new path passed for a first start, if the old folder was still there](bugs/an-empty-folder-beside-the-old-one-passed-for-a-first-start.md).
- [One import into an emptied folder hid the loss of the whole disk](bugs/an-import-hid-the-loss-of-a-whole-disk.md).
- [An upgraded server ignored `ROOMSTATE_PEERS`, and ran without replicas](bugs/an-upgrade-ignored-the-replicas-of-the-old-variable.md).
- [A resident kept redacted copies for minutes, while it asked dead servers for their state](bugs/dead-servers-held-up-whole-copies.md).
- [A resident kept a redacted message that its damaged membership had left over](bugs/a-lost-membership-kept-a-redacted-message.md).
- [A member told joined users that they were in no room](bugs/a-member-denied-users-that-its-timeline-lacked.md).
- [A member that was cut off invented an invite from the user to itself](bugs/a-member-invented-an-invite.md).
- [On a member, a client got 503 for ever for an event that nobody has](bugs/a-member-never-denied-an-unknown-event.md).
- [On a member, a client read the old state after its own acknowledged change](bugs/a-member-read-the-state-before-its-own-change.md).
- [On a member, the pages between two syncs left messages out](bugs/a-member-s-pages-did-not-fill-a-limited-sync.md).
- [A message that a losing ban had hidden never came in `/sync`](bugs/a-message-behind-a-lost-ban-never-came.md).
- [Messages were hidden for good after a 403 of the policy server, or by one that was set later](bugs/a-policy-server-hid-what-it-had-not-refused.md).
- [The redaction of an invite or an ACL got 200, and no client ever saw it](bugs/a-redacted-invite-reached-no-client.md).
- [A redaction that the policy server had refused reached every client, with its text](bugs/a-refused-redaction-s-reason-reached-clients.md).
- [A user who was removed in or after a member's gap read nothing, or too much](bugs/a-removal-near-a-gap-spoilt-a-former-member-s-reads.md).
- [A resident's ban or demotion of a moderator undid that moderator's bans in a crowd](bugs/a-resident-s-ban-in-a-crowd-undid-bans.md).
- [A resident was asked only for events that it lacked too, so scattered events resolved at three a second](bugs/a-resident-was-asked-only-for-what-it-lacked.md).
- [A resident that does not hold a ban yet takes the banned server's backdated join, and passes it on](bugs/a-resident-without-the-ban-lets-a-server-back-in.md).
- [A resident's damaged `server.db` kept redacted words](bugs/a-residents-damaged-records-kept-redacted-words.md).
- [A join whose history had been late stayed withdrawn for good after a restart](bugs/a-restart-ended-a-late-fetch-for-good.md).
- [After a restart, a server's events lacked a ban that it had held for more than 30 seconds](bugs/a-restart-gave-a-far-ban-more-time.md).
- [After a restart, a client's own message came without its transaction ID](bugs/a-restart-lost-clients-transaction-ids.md).
- [A restart in the middle of a change of key retired the new key](bugs/a-restart-retired-the-next-key.md).
- [A restart could shuffle a member's outbox, and it never sent again](bugs/a-restart-shuffled-the-outbox.md).
- [A member's scrollback token in a wide fork got 400 after a restart](bugs/a-restart-spoilt-a-token-in-a-wide-fork.md).
- [A restart of the residents took a crowd's joins out of a member's state again](bugs/a-restart-took-a-crowd-out-of-a-member-s-state.md).
- [A member that restarted on the other side of a partition lost a ban that it had shown](bugs/a-restarted-member-lost-a-ban.md).
- [A restarted replica stays unready while the others take events as fast as it fetches them](bugs/a-restarted-replica-chases-the-end-of-a-log.md).
- [A restarted resident stayed behind every Synapse but its gateway](bugs/a-restarted-resident-greeted-only-its-gateway.md).
- [After a restore or an import, expired keys signed requests again](bugs/a-restore-revived-expired-keys.md).
- [A restored backup's join overwrote the later one that a replica had](bugs/a-restored-join-overwrote-a-later-one.md).
- [After a lost disk, a member gave clients the state at its join, and words that it had redacted](bugs/a-restored-member-answered-from-its-past.md).
- [After a restore, a member sent a retried message twice](bugs/a-restored-member-sent-a-retry-again.md).
- [After an old disk, `accept-loss` and a restart, a member answered 503 for good](bugs/a-restored-member-stayed-shut-after-a-restart.md).
- [A restored server never became ready if its only source had been let into a closed room since the backup](bugs/a-restored-server-never-asked-for-an-offer.md).
- [A server that was catching up obeyed a banned moderator's redaction](bugs/a-restored-server-obeyed-a-banned-moderator.md).
- [A restored server pulled a backdated join from a server whose ban it held](bugs/a-restored-server-pulled-from-a-banned-one.md).
- [A restored server served redacted words before it had caught up](bugs/a-restored-server-served-redacted-words.md).
- [A restored server shut out the resident that had what it lost, for good](bugs/a-restored-server-shut-out-what-it-lost.md).
- [A restored server did not get a closed room back from a server that had joined and left since the backup](bugs/a-restored-server-waits-for-one-that-came-and-went.md).
- [A resident signed a restricted join for a user whose ban it held](bugs/a-restricted-join-was-signed-after-a-ban.md).
- [A retried decline closed a later invite](bugs/a-retried-decline-closed-a-later-invite.md).
- [A retried invite of a remote user was made twice](bugs/a-retried-invite-was-made-twice.md).
- [A retried leave declined a later invite](bugs/a-retried-leave-declined-a-later-invite.md).
- [A retry made a second event, if the first one's signing key had gone with the disk](bugs/a-retry-doubled-after-a-lost-signing-key.md).
- [After the repair of a room's file, retries made second events](bugs/a-retry-doubled-after-a-repair.md).
- [A retry made a second room after a restore](bugs/a-retry-made-a-second-room-after-a-restore.md).
- [The late retry of a join let in a user who had left since](bugs/a-retry-of-a-join-undid-a-leave.md).
- [After a lost disk, a retry sent a redacted message again](bugs/a-retry-sent-a-redacted-message-again.md).
- [After a lost disk, the retry of a change that had been in force already undid a later one](bugs/a-retry-undid-a-later-change.md).
- [A member told a retry to wait for ever, if the parent of its planned event was lost](bugs/a-retry-whose-parent-was-lost-waited-for-ever.md).
- [A returning resident missed a redaction](bugs/a-returning-resident-missed-a-redaction.md).
- [A server that joined a room again pulled a backdated join from a banned server](bugs/a-returning-server-pulled-from-a-banned-one.md).
- [After a rollback and a second upgrade, both replicas deleted a live room](bugs/a-rollback-deleted-a-live-room.md).
- [One member could leave minutes of work waiting, with merges of history that had yet to come](bugs/a-room-grew-while-its-merges-waited.md).
- [A room that an earlier version had imported still sent to no Synapse](bugs/a-room-imported-earlier-sent-to-no-synapse.md).
- [A room that was read from disk again said that it had caught up, although its join was denied](bugs/a-room-that-was-read-again-forgot-its-doubts.md).
- [A room that was put back together with its count passed for current](bugs/a-room-was-put-back-with-its-count.md).
- [A banned user read what was said after its ban, once a second ban arrived](bugs/a-second-ban-let-the-banned-user-read-on.md).
- [A second ban showed the messages that had evaded the first](bugs/a-second-ban-showed-what-evaded-the-first.md).
- [A lost join under a second name wins after the ban, and that name reads on](bugs/a-second-name-s-lost-join-comes-back.md).
- [One member's second of sending left residents many minutes of merges to work out](bugs/a-second-of-sending-left-hours-of-merges.md).
- [A server name could have any number of zeros before its port](bugs/a-server-name-could-be-endless.md).
- [A server whose join had lost on another branch never learnt of it](bugs/a-server-never-learnt-that-its-join-had-lost.md).
- [Anybody could pad the key document that a server staples to all its requests](bugs/a-server-stapled-a-padded-document.md).
- [A server that had asked to be a member acknowledged an event on its own disk alone, and lost it](bugs/a-server-that-asked-to-be-a-member-lost-an-event.md).
- [A server that was catching up refused its clients so fast that a fault test failed](bugs/a-server-that-caught-up-refused-clients-in-a-tight-loop.md).
- [A server that had left a room took joins that never reached it](bugs/a-server-that-had-left-took-joins.md).
- [A server that was shown as having left a private room went on reading it](bugs/a-server-that-had-left-went-on-reading.md).
- [A server that hid its leave ended a restored server's wait, and read on](bugs/a-server-that-hid-its-leave-ended-a-wait.md).
- [A server with replicas noted no ban, so the banned server ended a restored pair's wait](bugs/a-server-with-replicas-noted-no-ban.md).
- [A replica that serves takes in a large backlog too slowly to converge](bugs/a-serving-replica-fell-far-behind.md).
- [A contact that refused `/state_ids` kept its false members for ever](bugs/a-silent-contact-kept-false-members.md).
- [A member that did not answer held up an honest Matrix server's gap](bugs/a-silent-member-holds-up-other-gaps.md).
- [A flood with many bans keeps those out of a large room's new events for two minutes](bugs/a-slow-backlog-keeps-bans-unmerged.md).
- [A slow machine did not build on the one merge of an honest heal](bugs/a-slow-machine-held-back-the-merge-of-a-heal.md).
- [A leave, kick or mute hid messages that the same server had acknowledged before it was made](bugs/a-slow-removal-hid-acknowledged-messages.md).
- [With the module, a contact could smuggle in a redaction that blanked a verified state](bugs/a-smuggled-redaction-blanked-a-verified-state.md).
- [`audit` said for ever that a sound database lacked rows, once the admin API had dropped a branch with nothing but a message](bugs/a-stale-branch-made-a-sound-database-incomplete.md).
- [A stale member answered a ban with 200 and sent nothing](bugs/a-stale-member-answered-a-ban-with-an-old-event.md).
- [A stale note of a folder's age hid the current one](bugs/a-stale-note-of-age-hid-the-current-one.md).
- [A server that stood in for a member could never send again once its contact was gone](bugs/a-stand-in-could-not-send-without-its-contact.md).
- [A server that stood in for a member gave every new event to its contact, also after that was banned](bugs/a-stand-in-gave-its-events-to-a-banned-contact.md).
- [A steady supply of large merges that were not quite ancient held back a ban](bugs/a-steady-supply-of-large-merges-held-back-a-ban.md).
- [At a stop, a join got 200 with a stage before the one that it had asked for](bugs/a-stop-answered-a-join-with-an-earlier-stage.md).
- [The first answers after a start believed the last run about caught-up and deleted rooms](bugs/a-stored-mark-passed-for-the-present.md).
- [Small storms ended with servers that disagreed](bugs/a-storm-ended-before-its-servers-agreed.md).
- [Anybody who joined through a mirror could make it call an old state the present](bugs/a-stranger-ended-a-mirror-s-doubt.md).
- [A stranger's signatures took all the threads that check events, almost uncharged](bugs/a-stranger-s-signatures-were-not-charged.md).
- [A waiting join still outlasted a ban if it came from a stranger, or in a room with assumptions](bugs/a-stranger-s-waiting-join-outlasted-a-ban.md).
- [A stranger could have rejected events stored in a room that had assumptions or was being joined](bugs/a-stranger-stores-rejected-events-beside-assumptions.md).
- [A witness that knew of a gap signed that its old heads were complete](bugs/a-stuck-witness-signed-fresh-times.md).
- [A member without witnesses told its users that they had left](bugs/a-suspended-member-said-that-its-users-had-left.md).
- [A Synapse that left during an outage made a resident take itself for removed](bugs/a-synapse-that-left-stopped-a-resident.md).
- [A Synapse whose user was banned during its join was never told](bugs/a-synapse-that-was-banned-while-joining-was-not-told.md).
- [A loss that was taken over spread to intact replicas, and all stopped serving](bugs/a-taken-over-loss-stopped-intact-replicas.md).
- [A test failed now and then because a random key contained its word](bugs/a-test-found-its-word-in-a-random-key.md).
- [The test of 16,400 siblings now and then made one event twice, and never ended](bugs/a-test-made-one-event-twice.md).
- [A test of a lost join failed now and then on a busy machine](bugs/a-test-read-before-its-join-was-resolved.md).
- [The test's flood over QUIC reached the limit of its address only by accident](bugs/a-test-s-flood-over-quic-was-too-small.md).
- [A test failed now and then because its joins were siblings](bugs/a-test-took-sibling-joins-for-one-head.md).
- [A ban from a third server left an invite listed](bugs/a-third-server-s-ban-left-an-invite-listed.md).
- [Of two notes of a folder's age, a tie keeps the stale one](bugs/a-tie-keeps-the-stale-note-of-age.md).
- [A timeline dropped the messages that followed an unban on a far branch](bugs/a-timeline-dropped-messages-after-a-far-unban.md).
- [Around a removal a member's timeline silently lacked events, and redacted content stayed](bugs/a-timeline-lacked-events-around-a-removal.md).
- [A timeline token that outlived a loss got a message a second time](bugs/a-timeline-repeated-a-message-after-a-loss.md).
- [Behind nginx, a member could not scroll back past a wide fork](bugs/a-token-was-too-long-for-a-proxy.md).
- [A contact kept a newcomer out for as long as it liked, by handing out the history slowly](bugs/a-trickle-of-history-kept-a-newcomer-out.md).
- [A user who asked to join got the refusal of another user of the same server](bugs/a-user-got-anothers-refusal.md).
- [A gap whose events had vanished kept every later gap of a member open](bugs/a-vanished-gap-kept-later-messages-from-a-member.md).
- [A vanished message pinned a member, because it had come with a ban that all witnesses had](bugs/a-vanished-message-pinned-a-member-to-a-ban-that-all-had.md).
- [A witness that signs heads which only it has, and vanishes, kept a restarted member on them](bugs/a-vanished-witness-pins-a-restarted-member.md).
- [A contact could blank the state of a join that the module called verified](bugs/a-verified-join-had-blank-state.md).
- [A join was answered "verified" although its user was not in the room](bugs/a-verified-join-left-its-user-outside.md).
- [A contact could drop any ban from a state that the module called verified](bugs/a-verified-join-lost-a-ban.md).
- [A verified join left a member that could never talk or read](bugs/a-verified-member-could-never-talk.md).
- [A join that was acknowledged before a ban resolved after it, and let the banned server read](bugs/a-waiting-join-outlasts-a-ban.md).
- [A waiting message resolves after its server's ban, and undoes the leave of another of its users](bugs/a-waiting-message-undoes-a-leave.md).
- [A wide fork cut honest messages out of everybody's scrollback](bugs/a-wide-fork-cut-the-scrollback.md).
- [A wiped server without replicas refused its list of rooms, so nobody joined them again](bugs/a-wiped-server-refused-its-list-of-rooms.md).
- [A server that had left acknowledged a knock that had been taken back](bugs/a-withdrawn-knock-was-acknowledged-again.md).
- [A withheld change of profile undoes a kick, and the kicked server reads on](bugs/a-withheld-join-undoes-a-kick.md).
- [A witness's retired key still vouched for joins and feeds](bugs/a-witness-s-retired-key-still-vouched.md).
- [Making a room world-readable published its whole private past](bugs/a-world-readable-room-published-its-past.md).
- [Accepting one room's loss gave up the replicas for all rooms](bugs/accepting-one-room-gave-up-all-replicas.md).
- [The few merges that may wait kept the state changing for minutes, and other merges could keep a ban waiting](bugs/acknowledged-merges-rested-for-minutes.md).
- [After approving a key of a server called `server_keys`, the server never started again](bugs/an-approved-key-stopped-a-server.md).
- [`audit` blamed a sound database for a merge that had dropped an invite and its join](bugs/an-audit-blamed-a-join-under-pruned-levels.md).
- [`audit` blamed a sound database for a merge that had dropped an invite and its refusal](bugs/an-audit-blamed-a-leave-under-pruned-levels.md).
- [`audit` blamed a sound database for a verdict under power levels that had been pruned since](bugs/an-audit-blamed-a-verdict-under-pruned-levels.md).
- [`audit` blamed a sound database for what followed from content that had been pruned](bugs/an-audit-blamed-what-followed-from-pruned-content.md).
- [Reading a stopped Synapse's SQLite file could lock Synapse out](bugs/an-audit-locked-a-stopped-synapse-out.md).
- [`audit` and `diff` passed databases whose tables contradict each other](bugs/an-audit-misjudges-some-databases.md).
- [`audit` and `diff` passed a database that had lost its stored states](bugs/an-audit-passed-a-database-that-lacked-rows.md).
- [`audit` passed a room all of whose events were marked as outliers](bugs/an-audit-passed-a-room-of-outliers.md).
- [`audit` passed a database that it had not read, and blamed a sound one](bugs/an-audit-passed-what-it-had-not-read.md).
- [`audit` took a joined room that had lost its rows in two tables for one that was left](bugs/an-audit-takes-a-damaged-room-for-a-left-one.md).
- [A server that left in a partition and joined again was shut out](bugs/an-earlier-leave-shut-out-a-server-that-had-rejoined.md).
- [A test of bad contacts failed now and then, because an earlier newcomer sent the join's state](bugs/an-earlier-newcomer-raced-a-test-s-good-contact.md).
- [Any user of a Synapse could cut that whole Synapse off](bugs/an-edu-cut-a-synapse-off.md).
- [A join through a contact that has lost the room gets 404](bugs/an-emptied-contact-denies-the-room.md).
- [`GET /keys` gave a short list while an emptied server waited for its replicas](bugs/an-emptied-server-listed-too-few-keys.md).
- [A server that had lost a room gave an empty export and an empty backup, with 200](bugs/an-empty-backup-got-200.md).
- [A member that served an endless line kept real ancestors from being asked for](bugs/an-endless-line-hid-real-ancestors.md).
- [An event lay for 33 seconds in the inbox of a Synapse with the module](bugs/an-event-lay-in-synapse-s-inbox.md).
- [An acknowledged event was dropped as rejected, although a parked event cited it](bugs/an-event-that-a-parked-one-cited-was-dropped.md).
- [`/sync` never gave a redaction that was obeyed late, or a message that was redacted before its content came](bugs/an-event-that-became-showable-was-never-given.md).
- [An event that was acknowledged while a room could not tell who is in it was dropped later](bugs/an-event-was-judged-again-by-its-deliverer.md).
- [The explanation of the current state left out a ban that the state showed](bugs/an-explanation-lacked-a-ban.md).
- [Any member of a room of version 6 to 10 could make its export useless](bugs/an-export-could-not-be-imported.md).
- [With the module, an honest join of a busy room stayed partial for ever](bugs/an-honest-join-stayed-partial.md).
- [A replica without a user said `caught_up: false` while its room was unloaded](bugs/an-idle-replica-heard-nobody.md).
- [After an export and an import, redacted words came back](bugs/an-import-brought-back-redacted-words.md).
- [An import beside a leftover write-ahead log succeeded, and was then thrown away](bugs/an-import-was-undone-by-an-old-log.md).
- [A notary's retired key vouched for any server once an import had brought it](bugs/an-imported-key-of-a-notary-vouched.md).
- [An imported room without a user of ours said `caught_up: true` for ever](bugs/an-imported-room-asked-nobody.md).
- [After a loss, a lone server gave no content of a room that was imported](bugs/an-imported-room-gave-no-content.md).
- [After an import, acknowledged events were sent to no Synapse](bugs/an-imported-room-sent-to-no-synapse.md).
- [A replica whose refill was interrupted says `caught_up: true` without an acknowledged ban](bugs/an-interrupted-refill-called-an-old-state-complete.md).
- [An invite after a leave turned the join into one that had been resolved away](bugs/an-invite-after-a-leave-made-a-lost-join.md).
- [An acknowledged invite was gone after a restart if the room's name was deeply nested](bugs/an-invite-with-a-deep-preview-was-lost.md).
- [An earlier version's backup brought back a deletion that had been undone](bugs/an-old-backup-brought-back-an-undone-deletion.md).
- [An old deletion came back from a replica, and took a room that was in use again](bugs/an-old-deletion-beat-a-new-join.md).
- [A restored server denied a room that its backup lists as deleted](bugs/an-old-deletion-denied-a-room.md).
- [After a known loss, an old export passed for the present](bugs/an-old-export-passed-for-the-present.md).
- [A folder that was put back still answered 404 for a later join, and for a later room once it had a replica](bugs/an-old-folder-denied-its-later-joins.md).
- [A folder that was put back answered 404 for the rooms that had come since](bugs/an-old-folder-denied-its-later-rooms.md).
- [A folder that was put back or emptied in secret answered at once, and lifted a ban](bugs/an-old-folder-lifted-a-ban.md).
- [Any member could make a server say `caught_up: false`, by naming the kick of one of its users](bugs/an-old-kick-put-a-server-in-doubt.md).
- [A machine that was put back called its old state the present, without a word from its witnesses](bugs/an-old-machine-did-not-wait-for-its-witnesses.md).
- [A member can make a server say `caught_up: false` by naming a removal that is long over](bugs/an-old-removal-puts-a-server-in-doubt.md).
- [After two kinds of known loss, an old state still passes for the present](bugs/an-old-state-still-passes-after-some-losses.md).
- [A member could give an outdated state with `stale: false`, if it caught up while it answered](bugs/an-old-state-went-out-with-a-fresh-status.md).
- [An older database under a newer write-ahead log undid a redaction](bugs/an-older-file-undid-a-redaction.md).
- [An older write-ahead log cost a newer, intact database its events](bugs/an-older-log-cost-a-newer-file-its-events.md).
- [A server that had left a world-readable room ended a restored server's wait](bugs/an-onlooker-ended-a-wait.md).
- [An honest server's origin note made a notary's forgery verify under the true keys](bugs/an-origin-note-covered-a-forgery.md).
- [Under overload, clients got an old state with 200, and 404 for their own messages](bugs/an-overloaded-room-gave-its-old-state.md).
- [An event that an earlier version signed a few bytes too large cannot reach other servers](bugs/an-oversized-event-stays-unreadable.md).
- [`audit` had nothing to put back while the banned user was in the room](bugs/an-undone-ban-was-called-harmless.md).
- [A kick on a far branch that the resolution undoes keeps a server out while the room is quiet](bugs/an-undone-kick-holds-in-a-quiet-room.md).
- [A kick that was undone lost an invite for good](bugs/an-undone-kick-lost-an-invite.md).
- [An unfinished repair left a copy of a database, which no redaction reached](bugs/an-unfinished-repair-left-its-copy.md).
- [On an unknown Synapse, `unverifiable: refuse` let every join in](bugs/an-unknown-synapse-refused-no-join.md).
- [After a heal, a timeline skipped newcomers' messages, and showed one that evaded a kick](bugs/an-unmerged-join-was-judged-under-later-restrictions.md).
- [A signing key on a volume that was not mounted was replaced without a word](bugs/an-unmounted-key-was-replaced.md).
- [An older room that was unreadable at the upgrade never found its Matrix servers](bugs/an-unreadable-older-room-was-never-greeted.md).
- [A room that was unreadable for one run was taken to have recovered from its loss](bugs/an-unreadable-room-ended-its-loss.md).
- [Events that Synapse pushed for an unreadable room got 200 and were dropped](bugs/an-unreadable-room-lost-what-was-pushed.md).
- [The documented upgrade dropped the events of a server that had gone](bugs/an-upgrade-dropped-a-gone-servers-events.md).
- [An assumption from before an upgrade never reached the replica](bugs/an-upgraded-assumption-never-reached-the-replica.md).
- [Merges with ancient parents cut honest residents off from each other, so that bans and joins did not arrive](bugs/ancient-merges-held-back-bans-and-joins.md).
- [A kicked user's backdated messages were shown, if there were enough of them](bugs/backdated-messages-of-a-kicked-user-were-shown.md).
- [Blanked state events passed as the room's state, without a word](bugs/blanked-entries-passed-as-the-state.md).
- [A chain of ancient merges kept an admin's bans from the other residents](bugs/chained-ancient-merges-held-back-a-ban.md).
- [Closing a room shut out an honest server whose user was joined and talking](bugs/closing-a-room-shut-out-an-honest-server.md).
- [Contacts that had left ended a join while the live one was slow](bugs/contacts-that-had-left-cut-a-join-short.md).
- [Damage to `server.db-wal`, or a lost page, cost the intact rows and events behind it](bugs/damage-cost-the-rows-behind-it.md).
- [One deeply nested event made `verify` refuse honest answers, and stopped `follow`](bugs/deep-content-stopped-verify-and-follow.md).
- [`diff` exited with 0 where the sides differed](bugs/diff-called-different-sides-the-same.md).
- [Residents went on sending dummy events for minutes, although no member was left to need them](bugs/dummy-events-went-on-without-a-member.md).
- [Ended invites were listed again, and a member's retried leave declined a later invite](bugs/ended-invites-come-back.md).
- [Events that crossed a Synapse's join were never sent to it](bugs/events-that-crossed-a-synapse-s-join-were-not-sent.md).
- [Some settings were accepted, and then the server panicked or never worked](bugs/extreme-settings-were-accepted.md).
- [A steady supply of large merges held back a ban if it was fetched and not pushed](bugs/fetched-merges-held-back-a-ban.md).
- [Events with many signatures under many keys cost nothing if they were fetched](bugs/fetched-signatures-were-not-charged.md).
- [Forgetting a join deleted a damaged room, with its acknowledged events](bugs/forgetting-a-join-deleted-a-damaged-room.md).
- [Forgetting a join deleted events that the operator had posted](bugs/forgetting-a-join-deleted-posted-events.md).
- [After a restart, a replica called half a room the current state](bugs/half-a-room-passed-for-the-present.md).
- [Half a megabyte of events on old parents took hundreds of megabytes, and gigabytes in the full room](bugs/heads-on-old-parents-took-gigabytes.md).
- [Heavy key documents kept every later newcomer from becoming a resident](bugs/heavy-key-documents-stopped-newcomers.md).
- [After a burst of merges with ancient parents, a restarted replica stayed unready for minutes](bugs/hostile-merges-kept-a-replica-unready.md).
- [A server that names no events in its answers got only 50 in two minutes](bugs/ignored-events-held-up-a-follower-s-queue.md).
- [A history of invented third-party invites cost its verifier a thousand signature checks for each](bugs/invented-invites-kept-a-verifier-busy.md).
- [The history visibility `invited` was taken for `joined`](bugs/invited-visibility-was-taken-for-joined.md).
- [Seventeen third-party invites made a lie impossible to convict](bugs/invites-kept-a-liar-from-being-convicted.md).
- [A kicked server read later messages after an accomplice had invited it a few hundred times](bugs/invites-let-a-kicked-server-read-on.md).
- [Junk in gossip was relayed to every resident, and charged to nobody](bugs/junk-gossip-was-relayed-and-charged-to-nobody.md).
- [Invites from servers that had gone could not be cleared, so a full table stayed full](bugs/junk-invites-could-not-be-cleared.md).
- [A stranger's junk invites pushed out an honest one](bugs/junk-invites-pushed-out-an-honest-one.md).
- [One join with junk signatures stopped a server and its replicas from ever starting again](bugs/junk-signatures-stopped-a-server.md).
- [A member obeyed a backdated redaction that residents ignored, after its sender had knocked many times](bugs/knocks-hid-a-kick-from-a-member.md).
- [A kicked server read later messages after it had knocked a few hundred times](bugs/knocks-let-a-kicked-server-read-on.md).
- [Three kinds of late event let a banned server read on](bugs/late-events-let-a-banned-server-read-on.md).
- [A replica that lost a file called half a room the current state](bugs/losing-the-list-made-half-a-room-whole.md).
- [Two servers whose joins had lost together vouched for each other](bugs/lost-joins-vouched-for-each-other.md).
- [A member's made-up ancestors kept a server from asking for real ones](bugs/made-up-ancestors-hide-real-ones.md).
- [`audit` found no reset among more than 256 forward extremities](bugs/many-heads-hid-a-reset.md).
- [Merges that came before their far parent, or before their key, got around the limit on waiting work](bugs/merges-before-their-far-parent-escaped-the-limit.md).
- [Merging every backlog at its deadline made a very slow heal collapse](bugs/merging-at-the-deadline-made-a-slow-heal-collapse.md).
- [Timelines left out what a user had said before its ban, and a member ignored that user's redactions](bugs/messages-from-before-a-ban-were-hidden.md).
- [A request with nested, unsorted JSON held a network thread for seconds before its signature failed](bugs/nested-json-held-a-network-thread.md).
- [One user's old timestamps made a member drop other users' messages from a gap](bugs/old-timestamps-emptied-a-members-gap.md).
- [One flipped bit discarded every intact event after it](bugs/one-bit-discarded-every-later-event.md).
- [One request for a join left three events in the room](bugs/one-join-left-three-events.md).
- [One JSON key in an event stopped every timeline, and kept a room from its replicas](bugs/one-json-key-stopped-timelines.md).
- [One member's merges had an honest server's events held back, if many of those had the same parents](bugs/one-merge-counted-for-each-event-on-it.md).
- [One old server without power had the joins of all later servers withdrawn for good](bugs/one-old-server-had-every-join-withdrawn.md).
- [One server's refusal put a mirror in doubt, though another gave it every event](bugs/one-refusal-put-a-mirror-in-doubt.md).
- [A replica that does not wait for a lost ban ends the wait of the other](bugs/one-replica-ends-the-other-s-wait-for-a-ban.md).
- [One hostile resident emptied a member's gap, or filled it with history](bugs/one-resident-emptied-a-members-gap.md).
- [One lying resident left a member's client with a false entry](bugs/one-resident-hid-a-reset-from-a-member-s-clients.md).
- [One lying resident made a member's `entries` endless](bugs/one-resident-made-entries-endless.md).
- [One room's loss, or one restored membership, refused every user's first sync](bugs/one-room-s-loss-refused-every-first-sync.md).
- [One member room that was out of reach delayed every sync by 30 to 110 seconds](bugs/one-silent-room-delayed-every-sync.md).
- [One stranger that tried many rooms could end the fetching of an honest far side](bugs/one-stranger-took-the-scratch-space-of-others.md).
- [A member acknowledged an event on one witness's word, and the event never reached the room](bugs/one-witness-acknowledged-an-event.md).
- [One lying witness cut a removed member's timeline short](bugs/one-witness-cut-a-removed-member-s-timeline-short.md).
- [One witness of three made a member read-only, and spoilt joins](bugs/one-witness-made-a-member-read-only.md).
- [Our own power levels made Synapse fail on every later message](bugs/our-power-levels-stopped-synapse.md).
- [Overlapping retries of a member's join through a resident make an event each](bugs/overlapping-retries-of-a-join-make-several-events.md).
- [Many overtaken plans held back the server's own bans while a replica was slow or silent](bugs/overtaken-plans-hold-back-a-ban.md).
- [A server got its own lost events back, and named no loss](bugs/own-events-came-back-and-named-no-loss.md).
- [Events that were padded outside their content counted as small](bugs/padded-events-counted-as-small.md).
- [After a new join, a resident's pages left messages out](bugs/pages-left-out-content-that-could-be-had.md).
- [While the policy server failed, pages silently left messages out](bugs/pages-left-out-what-the-policy-server-had-not-judged.md).
- [A stranger had its forged events checked again for free under each page of its key documents](bugs/pages-of-documents-are-tried-for-free.md).
- [One member could leave minutes of work waiting, with messages whose parents grew old while they waited](bugs/parents-grew-old-while-their-children-waited.md).
- [Plans stayed for good, and a replica kept redacted words in one](bugs/plans-stayed-behind.md).
- [After pruning, `audit` reported a reset that never happened, or missed one and exited with 0](bugs/pruning-invented-or-hid-a-reset-at-a-merges-own-key.md).
- [During a loss, a join's status and a member with replicas showed words that may have been redacted](bugs/redacted-words-passed-the-gate-in-two-places.md).
- [A member gave redacted words as an entry, and kept them in the state files of an ended membership](bugs/redacted-words-stayed-in-a-member-s-state.md).
- [A long chain of rejected ancestors split a room for ten minutes and more](bugs/rejected-ancestors-split-a-room.md).
- [Gossip that was costly to read used up the budget for all of a neighbour's events](bugs/relayed-gossip-used-up-an-honest-relay-s-budget.md).
- [Replicas of one operator disagreed for good about an acknowledged redaction](bugs/replicas-disagreed-about-a-redaction.md).
- [If replicas were restored one after the other, logged-out tokens worked again](bugs/replicas-restored-in-turn-revived-tokens.md).
- [Whether a replica knew a lost disk was misjudged, both ways](bugs/replicas-were-misjudged-after-a-loss.md).
- [Two restored replicas vouched for each other](bugs/restored-replicas-vouched-for-each-other.md).
- [A member's rooms could wait for a feed for good](bugs/rooms-waited-for-a-feed-for-good.md).
- [After a lost disk or a move, the stream repeated whole rooms without `limited`](bugs/rooms-came-again-without-limited.md).
- [Waiting events that were scattered over several residents resolved at about 55 a second](bugs/scattered-events-resolved-slowly.md).
- [Scrolling back skipped messages, or got 400, once a member had become a resident](bugs/scrolling-back-broke-at-the-step-to-resident.md).
- [Two servers whose own ACLs denied each other kept different states, and both said that they had caught up](bugs/servers-that-deny-each-other-differ.md).
- [One user's joins through a slow server stopped every room](bugs/slow-histories-stopped-every-room.md).
- [A stranger froze every room by having slow host names looked up](bugs/slow-names-froze-every-room.md).
- [Slow readers could keep all streams of histories, and names could keep a witness's one place for readers](bugs/slow-readers-took-all-history-streams.md).
- [Filters, heroes, stand-ins and the state before a timeline differed from the specification](bugs/small-differences-from-the-client-specification.md).
- [Waiting events, invites, appointments, fraud proofs and deletions did not outlast a disk](bugs/some-acknowledged-things-were-not-refilled.md).
- [One member could leave minutes of work waiting, with merges of old states that are as large as the present one](bugs/some-waiting-work-is-not-counted.md).
- [A member without power made a resident grow by 15 MB a second](bugs/stalled-ancestors-piled-up.md).
- [A stranger could make a server keep 32 MiB of key documents for every room](bugs/stapled-key-documents-had-no-bound-over-all-rooms.md).
- [`state_ids` gave an assumed state with 200 and no label](bugs/state-ids-gave-an-assumed-state-unlabelled.md).
- [Strangers that pushed for an unreadable room stopped all rooms of a Synapse](bugs/strangers-filled-an-unreadable-room-s-notes.md).
- [Synapse dropped most of any backlog of over 100 events, redactions included](bugs/synapse-dropped-most-of-a-backlog.md).
- [A server's 32nd change of key is refused by those that have seen the earlier ones](bugs/the-32nd-change-of-key-is-refused.md).
- [The simulation's checker refused a good certificate](bugs/the-checker-refused-a-good-certificate.md).
- [The simulation blamed a member for two events that were made after it had lost its disk](bugs/the-checker-wiped-a-member-before-a-ban-was-made.md).
- [The inspector's graph and the assumptions denied a parked event](bugs/the-graph-denied-a-parked-event.md).
- [The kick of an earlier join hid a later join's messages](bugs/the-kick-of-an-earlier-join-hid-later-messages.md).
- [The module resolved with a copy of an event that Synapse had not stored](bugs/the-module-resolved-with-an-unstored-copy.md).
- [An old folder passed for current, although the note of its age was intact](bugs/the-note-of-a-folder-s-age-forgot.md).
- [A power cut could hide that a folder had been put back](bugs/the-note-of-a-folder-s-age-was-not-synced.md).
- [The promise check blamed a certificate that it verified without the room's create event](bugs/the-promise-check-names-no-create-event.md).
- [The promise check blamed `messages` for the time that its own hashing took](bugs/the-promise-check-timed-its-own-hashing.md).
- [The replica of a server whose join had lost said that it had caught up](bugs/the-replica-of-a-denied-server-was-caught-up.md).
- [After a crash, the retry of a harmless message got 403 for good](bugs/the-retry-of-a-message-was-refused-after-a-crash.md).
- [The retry of a room's creation gave it a name](bugs/the-retry-of-a-room-renamed-it.md).
- [The retry of a superseded kick lifted the ban](bugs/the-retry-of-a-superseded-kick-lifted-the-ban.md).
- [The guide's upgrade by export dropped events that waited for their create event](bugs/the-upgrade-by-export-dropped-parked-events.md).
- [A second address had twins of held-back merges built on](bugs/twins-of-held-back-merges-were-built-on.md).
- [A parked event, and the events that a join quotes, keep redacted words](bugs/two-copies-outside-the-room-keep-redacted-words.md).
- [Two servers with empty disks vouched for each other, and denied what they had acknowledged](bugs/two-empty-disks-vouched-for-each-other.md).
- [Two key documents of one server could be saved under one name, so that a key was lost at a restart](bugs/two-key-documents-shared-a-name.md).
- [A member gave a certificate that did not verify, because two of its witnesses had one key](bugs/two-names-with-one-key-made-a-bad-certificate.md).
- [Two servers that took each other for removed never found out](bugs/two-servers-took-each-other-for-removed.md).
- [`limits.history_check_mib` and `limits.stranger_history_mib` took 0 and values that overflow](bugs/two-settings-had-no-range.md).
- [Two slow readers kept every Matrix server from reading the state of any room](bugs/two-slow-readers-took-the-state-from-all.md).
- [Answers that a stranger did not read took memory without a bound](bugs/unread-answers-filled-the-memory.md).
- [Parents that are never used put off a due merge, so banning a moderator undoes its ban](bugs/unused-parents-use-up-a-due-merge.md).
- [Invites were signed that nobody could accept or decline](bugs/useless-invites-were-signed.md).
- [A membership with `via` got round the policy server](bugs/via-got-round-the-policy-server.md).
- [Clients that waited in `/sync` kept all others from sending](bugs/waiting-syncs-took-every-connection.md).
- [A member whose newest head had vanished could never become a resident, and a suspended one lost its outbox](bugs/vanished-heads-kept-a-member-from-becoming-a-resident.md).
- [A member that became a resident answered from before its own acknowledged write](bugs/a-new-resident-lacked-its-own-acknowledged-event.md).
- [We acknowledged our own user's event that no Synapse can store, and the next ones went with it](bugs/we-made-events-that-synapse-cannot-store.md).
- [After many knocks, witnesses disagreed about a kicked user's messages, and a member's gap stayed open](bugs/witnesses-disagreed-about-a-long-line-of-knocks.md).
- [A deletion dropped a confirmed decline, and the notice of a kick](bugs/a-deletion-dropped-owed-declines-and-notices.md).
- [The notice of a kick went with a replica's disk](bugs/the-notice-of-a-kick-went-with-a-disk.md).
- [A renewal of bans was called finished while it was on one disk](bugs/a-renewal-was-finished-on-one-disk.md).
- [A moved folder that was started too early retired its true key](bugs/a-moved-folder-made-a-new-key.md).
- [Old notes brought a retired signing key back](bugs/old-notes-brought-a-retired-key-back.md).
- [A snapshot from amid a change of key destroyed a later key](bugs/a-snapshot-from-amid-a-change-of-key-destroyed-the-next.md).
- [The folder of a rehearsal passed for current](bugs/a-rehearsal-s-folder-passed-for-current.md).
- [An owed decline left a join that a restore had forgotten](bugs/an-owed-decline-left-a-forgotten-join.md).
- [Imports judged obeyed redactions anew, and showed the words again](bugs/imports-judged-obeyed-redactions-anew.md).
- [Three more unforced deletions destroyed an event's last copy](bugs/three-more-deletions-destroyed-the-last-copy.md).
- [A moved folder and its original forgot each other](bugs/a-moved-folder-and-its-original-forgot-each-other.md).
- [A join never ended a replica's second deletion from before an upgrade](bugs/a-join-ended-no-second-deletion-from-before-an-upgrade.md).
- [A stranger gets the power that was given to a lost account's name](bugs/a-stranger-gets-a-lost-name-s-power.md).
- [The record of a new join goes with the joiner's disk](bugs/a-rejoin-went-with-the-joiner-s-disk.md).
- [A lagging resident's word undid a kick](bugs/a-lagging-resident-s-word-undid-a-kick.md).
- [A withheld room stops a user's whole sync](bugs/a-withheld-room-stops-a-whole-sync.md).
- [A kick during an acceptance got 503](bugs/a-kick-during-an-acceptance-got-503.md).
- [Another server's refusal ended the join of a room that was made here](bugs/a-stranger-s-refusal-ended-a-local-join.md).
- [A second user who was kicked behind a gap cannot join again](bugs/a-second-kicked-user-cannot-join-again.md).
- [A client and an export kept a blank message after its redaction had failed](bugs/a-client-kept-a-blank-message.md).
- [A client kept invites and rooms that had gone with a disk](bugs/a-client-kept-rooms-that-went-with-a-disk.md).
- [A client's join that a crash had cut short was never finished](bugs/a-client-s-interrupted-join-was-never-finished.md).
- [A confirmed decline was never made](bugs/a-confirmed-decline-was-never-made.md).
- [The import of a continued export served redacted words again](bugs/a-continued-export-brought-redacted-words-back.md).
- [After a clock was corrected, a member lacked a ban and said `stale: false`](bugs/a-corrected-clock-hid-a-missing-ban.md).
- [A create event that was posted during a recovery was forgotten](bugs/a-create-event-that-was-posted-during-a-recovery-was-forgotten.md).
- [A crossing by hand merged a message from behind the gap, and undid an invite on Synapse](bugs/a-crossing-by-hand-merged-a-message-from-behind-the-gap.md).
- [A damaged or outdated signing key overwrote the sound copy in the notes](bugs/a-damaged-key-destroyed-its-sound-copy.md).
- [A decline that the policy server refused got 200](bugs/a-decline-that-the-policy-server-refused-got-200.md).
- [The record of a deleted room's join came back from a replica](bugs/a-deleted-room-s-join-comes-back.md).
- [`delete-room` destroyed undelivered events after a move, a replaced machine, or on a witness](bugs/a-deletion-destroyed-events-whose-receivers-were-unknown.md).
- [`delete-room` destroyed a message that was acknowledged while it ran](bugs/a-deletion-did-not-count-a-racing-send.md).
- [`delete-room` took the word of a server that no longer held the room](bugs/a-deletion-took-the-word-of-a-server-without-the-room.md).
- [The event with a newcomer's display name undoes a kick](bugs/a-display-name-undoes-a-kick.md).
- [An event that a member's `/sync` gave twice was not seen again](bugs/a-doubled-event-in-sync-was-not-repeated.md).
- [The folder of a restore drill passed for current, if its loss was accepted](bugs/a-drill-s-folder-passed-for-current.md).
- [A failed fsync at the end of a backup set an intact room aside as damaged](bugs/a-failure-after-a-backup-passed-for-damage.md).
- [After its last user had left a world-readable room, a member's pages lacked messages](bugs/a-former-member-lost-messages-of-a-readable-room.md).
- [A full disk of the notes cost the new signing key](bugs/a-full-disk-cost-the-new-signing-key.md).
- [A reader never got a message whose ban had lost before its member became a resident](bugs/a-handover-forgot-a-member-s-hidden-messages.md).
- [A refused send without a `txn_id` was doubled once the member had become a resident](bugs/a-handover-forgot-a-refused-request.md).
- [A member made two events under one `txn_id` if its client hung up](bugs/a-hang-up-let-a-member-make-two-events-under-one-transaction.md).
- [A join that cannot be finished stays listed, and gives 503](bugs/a-join-that-cannot-be-finished-stays-listed.md).
- [A join that went with its only holder's disk gave 503 for good](bugs/a-join-that-its-holder-had-lost-gave-503-for-good.md).
- [A client's join whose only contact lost its disk was never finished](bugs/a-join-whose-contact-was-wiped-was-never-finished.md).
- [A knock hid a kick from `/sync`](bugs/a-knock-hid-a-kick-from-sync.md).
- [A member's leave that lost to a kick gave its user 503 for good](bugs/a-leave-that-lost-to-a-kick-left-a-member-waiting.md).
- [A lie about a merge beyond a certificate's limits convicts nobody](bugs/a-lie-about-a-large-merge-convicts-nobody.md).
- [A locked account's join got 403, and was made](bugs/a-locked-account-s-join-got-403-and-was-made.md).
- [A replica vouched for records that it had given up before its upgrade](bugs/a-loss-accepted-before-an-upgrade-was-forgotten.md).
- [A server that lost its folder and its notes denied a room that it had made without its replica](bugs/a-lost-machine-denied-a-room-that-no-replica-knew.md).
- [A banned user's join got 502 if a contact was only a member](bugs/a-member-among-the-contacts-turned-a-refusal-into-502.md).
- [A member denied an event that waited in the room which it was fetching](bugs/a-member-denied-an-event-in-the-room-that-it-was-fetching.md).
- [A member gave 404 for a message that was redacted before its join](bugs/a-member-denied-an-old-redacted-message.md).
- [A member gave 404 for a message that it had just acknowledged](bugs/a-member-denied-its-user-s-own-message.md).
- [A member falls silent once its witnesses have crossed a gap](bugs/a-member-falls-silent-beyond-a-gap.md).
- [A member passed other servers' events on to a banned witness](bugs/a-member-passed-events-on-to-a-banned-witness.md).
- [A member's second message passed its witness's guard at a gap, and undid a join on Synapse](bugs/a-member-s-second-message-passes-the-guard-at-a-gap.md).
- [A member showed the reason of a redacted invite](bugs/a-member-showed-a-redacted-invite.md).
- [A message that counted again was in the pages, and in no sync](bugs/a-message-that-counted-again-was-never-synced.md).
- [After a move, a room without notaries took new events under a retired key](bugs/a-move-forgot-retired-keys.md).
- [A move forgot the target of a redaction that was itself redacted](bugs/a-move-forgot-the-target-of-a-redacted-redaction.md).
- [After a move as events, a stranger registered a name that had stayed behind](bugs/a-move-gave-a-stranger-a-name.md).
- [A new display name missed a room that was being joined](bugs/a-new-name-missed-a-room-that-was-being-joined.md).
- [A new resident kept redacted words in its member's outbox](bugs/a-new-resident-kept-its-outbox.md).
- [A new resident's timeline did not say `limited`, and gave events twice](bugs/a-new-resident-s-timeline-hid-a-hole.md).
- [`createRoom` got 200, and its invite was never made](bugs/a-new-room-s-invite-was-dropped.md).
- [A redaction brought a member's late message a second time](bugs/a-redaction-brought-a-late-message-again.md).
- [A redaction from within a gap stayed ignored if its sender had left since](bugs/a-redaction-from-within-a-gap-stayed-ignored.md).
- [A refilled member denied a joined user once its loss was accepted](bugs/a-refilled-member-denied-a-joined-user.md).
- [A refilled witness never sent Synapse a member's event](bugs/a-refilled-witness-forgot-a-member-s-event-for-synapse.md).
- [A resident that was removed behind a gap went on while it heard another](bugs/a-removed-resident-went-on-while-it-heard-another.md).
- [A renewed ban lost to the ban that it renewed, and both were reset](bugs/a-renewed-ban-lost-to-the-ban-that-it-renewed.md).
- [Following the repairs banned a user whose ban had been lifted](bugs/a-repair-banned-a-user-whose-ban-was-lifted.md).
- [On a replica, an invited user was told that it had no invite](bugs/a-replica-s-user-could-not-accept-an-early-invite.md).
- [A replica that had called another out answered from old data when it was out itself](bugs/a-replica-that-had-called-another-out-never-doubted-itself.md).
- [A replica that was out vouched for quiet rooms, and gave redacted words by `/event`](bugs/a-replica-that-was-out-vouched-for-quiet-rooms.md).
- [A restart during a join dropped the user's display name in that room](bugs/a-restart-dropped-an-owed-display-name.md).
- [A replica that was down went on refusing a room that had been joined again](bugs/a-restart-forgot-to-tell-a-replica-of-a-new-join.md).
- [A restarted resident handed out words whose redaction it held](bugs/a-restarted-resident-handed-out-redacted-words.md).
- [A retired key still serves a thief who has a server in the room](bugs/a-retired-key-serves-a-thief-in-the-room.md).
- [Without a `txn_id`, a retry that timed out made the next one a second event](bugs/a-retry-that-timed-out-made-the-next-one-a-second-event.md).
- [Just after a start, a returning user's join was judged by the copy from before its leave](bugs/a-returning-user-s-join-was-judged-by-the-old-copy.md).
- [A server that had left a room kept its last events to itself](bugs/a-server-that-had-left-kept-its-last-events.md).
- [Forty seconds offline made a default member fetch the whole history](bugs/a-short-outage-made-every-member-a-resident.md).
- [A source forged power levels in our own user's name](bugs/a-source-forged-our-user-s-power-levels.md).
- [A retired key signed requests again if its old document was stapled to them](bugs/a-stapled-document-revived-a-retired-key.md).
- [A start on a disk without a free inode exited with 2, so systemd never tried again](bugs/a-start-without-a-free-inode-was-never-tried-again.md).
- [A state that was assumed by hand replaced a join rule that nobody had got](bugs/a-state-assumed-by-hand-replaced-our-join-rule.md).
- [A state reset looked like a ban that a restart had forgotten](bugs/a-state-reset-looked-like-a-forgotten-ban.md).
- [A stop and a lost disk ended the renewal of a moderator's bans](bugs/a-stop-and-a-lost-disk-ended-a-renewal.md).
- [A stranger can keep rooms loaded until no other opens](bugs/a-stranger-keeps-rooms-loaded.md).
- [After two of three replicas were down, the third refuses reads until both are back](bugs/a-surviving-replica-waited-for-both-others.md).
- [A repeated invite got 200, and a Synapse's user was never shown it](bugs/a-synapse-passed-over-a-repeated-invite.md).
- [A test killed a join before its last early chunk had come](bugs/a-test-killed-a-join-before-its-last-early-chunk.md).
- [A user could not leave a room whose history never came](bugs/a-user-could-not-leave-a-room-with-purged-history.md).
- [A user whom Synapse had kicked out of sight could not join again](bugs/a-user-whom-synapse-had-kicked-could-not-join-again.md).
- [A room without notaries stops at the key of a newcomer that has vanished](bugs/a-vanished-newcomer-stops-a-room-without-notaries.md).
- [A resident that has vanished holds up a restore](bugs/a-vanished-resident-holds-up-a-restore.md).
- [A redaction that waited behind a gap hid nothing](bugs/a-waiting-redaction-hid-nothing.md).
- [A room that was moved whole waited for a vanished resident, if the new folder had the old path](bugs/a-whole-import-in-the-old-place-needed-the-operator.md).
- [A room that was withheld from a new account never came to its client](bugs/a-withheld-room-never-came-to-a-new-account.md).
- [A resident that was down during `keys appoint` never learnt of the new notary](bugs/an-appointment-missed-a-resident-that-was-down.md).
- [`audit` named no damage after an invite under redacted power levels](bugs/an-audit-named-no-damage-after-an-invite-under-redacted-levels.md).
- [An audit took a removed key for damage](bugs/an-audit-took-a-removed-key-for-damage.md).
- [An earlier leave kept a member from passing a vanished ban on](bugs/an-earlier-leave-kept-a-vanished-ban-from-a-witness.md).
- [A moved server that was started too early left the old folder current for good](bugs/an-early-start-left-a-moved-folder-current.md).
- [An explanation blamed an event that both branches share](bugs/an-explanation-blamed-a-shared-event.md).
- [A replica's export lacked acknowledged events in the first 30 seconds of a cut](bugs/an-export-lacked-events-early-in-a-cut.md).
- [A room that was idle when the notes moved had no note of its residents](bugs/an-idle-room-got-no-note-of-its-residents.md).
- [An invite from another server lost its content](bugs/an-invite-from-another-server-lost-its-content.md).
- [An invited user's `/sync` kept the redacted reason of its invite](bugs/an-invite-s-preview-kept-its-redacted-reason.md).
- [After the upgrade, an old deletion destroyed a room that had been restored and used since](bugs/an-old-deletion-destroyed-a-room-restored-before-the-upgrade.md).
- [After a move, a stranger took a lost account's invite](bugs/an-older-invite-opened-a-room-to-a-stranger.md).
- [Before version 12, nobody new can join a room whose maker has lost its key](bugs/an-older-room-cannot-be-joined-once-its-maker-has-lost-its-key.md).
- [A join through Synapse forgot that it was meant to make a member](bugs/an-unproven-join-forgot-that-it-was-meant-as-a-member.md).
- [An upgrade after a rollback deleted a room that was in use, or brought a deleted one back](bugs/an-upgrade-after-a-rollback-deleted-a-room-in-use.md).
- [Events whose parents Synapse had purged never arrived](bugs/events-whose-parents-synapse-had-purged-never-arrived.md).
- [HTTP/2 within QUIC multiplied a connection's limits](bugs/http2-within-quic-multiplied-the-limits.md).
- [A key file whose lines were joined lost its appointment](bugs/joined-lines-hid-a-key-s-appointment.md).
- [A member showed a message that evades a mute, if the power levels changed again](bugs/later-power-levels-excused-a-muted-message.md).
- [Servers that joined later showed the words of redacted invites](bugs/later-servers-showed-redacted-invites.md).
- [One server's 404 outweighed residents that were catching up](bugs/one-404-outweighed-residents-that-were-catching-up.md).
- [A member took three notaries of one family for a spare](bugs/one-family-of-notaries-passed-for-a-spare.md).
- [One far parent had thousands of abandoned merges worked out](bugs/one-far-parent-revived-abandoned-merges.md).
- [One lying resident got spam past a member's policy server](bugs/one-resident-got-spam-past-a-member-s-policy-server.md).
- [One user's leave made the server forget another user's unverified join](bugs/one-user-s-leave-forgot-another-s-join.md).
- [Other servers' retry hints were dropped](bugs/other-servers-retry-hints-were-dropped.md).
- [After a sync that said `unavailable`, paging back to its token left messages out](bugs/pages-stopped-short-after-an-unavailable-sync.md).
- [A quick decline of a Synapse's invite was dropped, and a quick acceptance refused](bugs/quick-answers-to-a-synapse-s-invite-failed.md).
- [Replicas that each lost their machine in turn left their rooms without a notary](bugs/replicas-that-were-lost-in-turn-left-no-notary.md).
- [Requests that a member had not finished at its handover were doubled, refused or never answered](bugs/requests-at-a-handover-were-doubled-or-refused.md).
- [Several residents together overfill Synapse's inbox, and their messages stay outliers](bugs/residents-together-overfill-synapse-s-inbox.md).
- [A snapshot from before the upgrade passed for a rollback, and a deleted room came back](bugs/rows-came-back-before-an-old-disk-was-noticed.md).
- [Synapse could not page back behind five members](bugs/synapse-could-not-page-back-behind-five-members.md).
- [`/sync` gave an event after its descendants, without `limited`](bugs/sync-gave-late-events-without-limited.md).
- [The alert `NoNotaryInReach` did not end when the notary was back](bugs/the-alert-for-a-missing-notary-never-ended.md).
- [The first start after an upgrade retired the key, if it lacked `--signing-key`](bugs/the-first-upgraded-start-without-the-key-s-flag-retired-the-key.md).
- [The inspector gave a damaged database the all-clear](bugs/the-inspector-gave-a-damaged-database-the-all-clear.md).
- [The module joined unverified through its only witness](bugs/the-module-joined-unverified-through-its-only-witness.md).
- [A server that asked to be a member of a room of Synapses could never send](bugs/the-only-resident-beside-synapse-could-not-talk.md).
- [After a folder was copied to a new disk, the original still passed for current](bugs/the-original-of-a-copied-folder-passed-for-current.md).
- [The simulation blamed a removed member for refusing a later event's state](bugs/the-simulation-blamed-a-removed-member-s-refusal.md).
- [A stranger's two keys split a room without notaries](bugs/two-keys-split-a-room-without-notaries.md).
- [Two refills in a row lost the judgement of a redaction](bugs/two-refills-in-a-row-lost-a-judgement.md).
- [A banned server's withheld content kept a room loaded](bugs/withheld-content-kept-a-room-loaded.md).
- [A crossing skipped messages that were sent together right after its gap](bugs/a-crossing-skipped-siblings-after-its-gap.md).
- [A member's user never got the room in `/sync`, if its join was merged late](bugs/a-join-that-was-merged-late-never-reached-sync.md).
- [A slow clock gives a stranger the room of a lost name](bugs/a-slow-clock-gives-a-stranger-a-lost-name-s-room.md).
- [A witness that was down left a newcomer deaf](bugs/a-witness-that-was-down-left-a-newcomer-deaf.md).
