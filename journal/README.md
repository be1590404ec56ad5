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

## Bugs

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Those that are still open are among
the README's [known issues](../README.md#known-issues).

- [One user's request stopped all of a member's sends in a room for good](bugs/a-bad-event-blocked-a-members-outbox.md).
- [A member without power could make the admin's next ban get 200 and never exist](bugs/a-ban-got-200-and-was-never-made.md).
- [The banned server itself ended the wait of a restored server, and read on](bugs/a-banned-server-ended-the-wait.md).
- [A message that came blank came blank a second time](bugs/a-blank-message-came-blank-again.md).
- [Checking a `checkpoint` certificate could cost more than resolving the whole room](bugs/a-checkpoint-cost-more-than-resolving.md).
- [An acknowledged event was dropped as rejected, although an acknowledged child waited for it](bugs/a-cited-event-was-dropped.md).
- [A contact chose the room version, and the newcomer called a false state recomputed](bugs/a-contact-chose-the-room-version.md).
- [A contact that was in no room took gigabytes of a joining server's memory](bugs/a-contact-filled-a-joining-server-s-memory.md).
- [A contact could leave a bad signature on a newcomer's create event](bugs/a-contact-left-a-bad-signature-on-a-create-event.md).
- [A contact smuggled a redaction into a join that the module called verified](bugs/a-contact-smuggled-a-redaction-into-a-verified-join.md).
- [An export that was continued after a lost disk silently lacked events](bugs/a-continued-export-lacked-events.md).
- [A creator who had left a private room could read it whenever it liked](bugs/a-creator-who-had-left-read-the-room.md).
- [A file that was cut inside a large row kept the server from ever starting](bugs/a-cut-file-stopped-a-server.md).
- [A file that broke off in the middle of a line was called current](bugs/a-cut-file-was-called-current.md).
- [A redaction left its words in `damaged/`](bugs/a-damaged-file-kept-redacted-words.md).
- [One deeply nested key document made `keys fetch` lose everybody's keys](bugs/a-deep-key-document-spoilt-all-keys.md).
- [A deeply nested JSON5 file aborted the offline commands](bugs/a-deep-scenario-overflowed-the-stack.md).
- [A failed join passed on any one contact's error](bugs/a-failed-join-passed-on-any-contacts-error.md).
- [A resident showed a banned user's messages while the ban was on a far branch](bugs/a-far-ban-hid-no-messages.md).
- [A feed never used a witness that had joined the room after it began](bugs/a-feed-never-used-a-later-witness.md).
- [A member acknowledged an event on its feeder's word, so one lost disk lost it](bugs/a-feeders-word-acknowledged-an-event.md).
- [In a large file, one flipped bit dropped an acknowledged ban, and no loss was named](bugs/a-flipped-inner-key-hid-a-ban.md).
- [A member without power took a ban out of the current state](bugs/a-flood-took-a-ban-out-of-the-present.md).
- [A fraud proof from a private room was given to anybody in a public one](bugs/a-fraud-proof-left-its-room.md).
- [One room with a gap stopped everything from that Synapse, in all rooms](bugs/a-gap-in-one-room-stopped-all-rooms.md).
- [A server showed a ban, and still let the banned server read and talk](bugs/a-held-ban-was-not-obeyed.md).
- [A member split a room that hides its history, with a message that counts only as a whole copy](bugs/a-hidden-odd-message-split-a-room.md).
- [A request for a join never ended if its user left during stage 2](bugs/a-join-request-never-ended-after-a-leave.md).
- [A member stayed out of a room in which one of its users had just joined](bugs/a-join-that-crossed-a-leave-left-its-member-out.md).
- [A refused join brought a deleted room back, and a join beside a deletion was stuck](bugs/a-join-undid-a-deletion-too-early.md).
- [A join was acknowledged before its key was on the disk](bugs/a-join-was-acknowledged-before-its-key-was-saved.md).
- [A join was withdrawn for a second, although nothing had undone it](bugs/a-join-was-withdrawn-as-it-was-merged.md).
- [Any server's key document could plant keys for other servers in a keys file](bugs/a-key-document-planted-keys-for-others.md).
- [A stranger split a room with a key document that only its first reader could parse](bugs/a-key-document-split-a-room.md).
- [A feeder that lagged moved a member's state backwards](bugs/a-lagging-feeder-moved-a-member-back.md).
- [After creating a room with a very large create event, the server never started again](bugs/a-large-create-event-stopped-a-server.md).
- [A leave that another server had spoilt was acknowledged, and never counted](bugs/a-leave-of-another-version-was-acknowledged.md).
- [A server that had left a room called its old state complete](bugs/a-left-room-was-called-current.md).
- [While a room was loading, the server named too few of the replicas that it was waiting for](bugs/a-loading-room-awaited-no-replica.md).
- [A far side that took over ten minutes to fetch never got back in](bugs/a-long-far-side-never-got-back-in.md).
- [A newcomer never got in if its contact was lost after the join, or had built on a bad signature](bugs/a-lost-contact-kept-a-newcomer-out.md).
- [A server took its lost key back from a replica although `borrow_keys` was off](bugs/a-lost-key-was-borrowed-against-the-settings.md).
- [A resident without replicas never refilled a lost room if its neighbours restarted](bugs/a-lost-room-knew-nobody-to-ask.md).
- [A member threw an acknowledged message away because another user's event was refused](bugs/a-member-dropped-an-acknowledged-event.md).
- [One transaction ID made two events on a member that had kept its disk](bugs/a-member-freed-a-used-transaction-id.md).
- [A member lacked a ban and said `stale: false`](bugs/a-member-lacked-a-ban-and-was-not-stale.md).
- [After a heal a member moved to heads that lacked a ban which it had shown](bugs/a-member-moved-to-heads-without-a-ban-it-had-shown.md).
- [A member's client never got the content of a message that first came redacted](bugs/a-member-never-got-late-content.md).
- [A member obeyed other redactions than the residents](bugs/a-member-obeyed-other-redactions-than-residents.md).
- [A member stayed removed after the resolution had brought its user back](bugs/a-member-stayed-removed-after-a-merge-undid-that.md).
- [A member's event never reached a Synapse that its resident had not heard of yet](bugs/a-members-event-missed-a-new-synapse.md).
- [After an old disk, a member's token skipped and repeated events](bugs/a-members-token-skipped-events-after-an-old-disk.md).
- [A mirror stopped for good at the first event that it might not read](bugs/a-mirror-stopped-and-did-not-say-so.md).
- [After one join of a room that declared an unsupported version, the server never started again](bugs/a-mislabelled-room-stopped-a-server.md).
- [A resident that lacked one key stopped for good, and called its old state complete](bugs/a-missing-key-hid-a-gap.md).
- [A new key and an older backup shut a notary out of its own room](bugs/a-new-key-shut-a-notary-out.md).
- [A new Synapse's first message got 200 and was dropped](bugs/a-new-synapse-s-first-message-was-dropped.md).
- [With `--believe-notaries`, a real event verified under an invented create event](bugs/a-notaries-file-pinned-an-invented-room.md).
- [A hostile template made a resident sign an event that no other server could read](bugs/a-padded-template-split-a-room.md).
- [A page of a gap showed a banned user's messages after the ban](bugs/a-page-showed-messages-after-their-ban.md).
- [An acknowledged event that was parked got 404 from every endpoint but one](bugs/a-parked-event-was-denied.md).
- [An acknowledged parked event was dropped when its key came](bugs/a-parked-event-was-dropped.md).
- [After a join through Synapse, a resident had a blank ACL and blank encryption, and handed them on](bugs/a-plain-join-left-the-state-blank.md).
- [A create event that Synapse accepts was rejected](bugs/a-port-in-other-digits-was-rejected.md).
- [A question about the current state stopped a room that had many or old forward extremities](bugs/a-question-about-many-heads-froze-the-room.md).
- [In a quiet room with more than 19 forward extremities, members never caught up](bugs/a-quiet-crowded-room-left-members-behind.md).
- [A refilled server that could not hold every room was ready, and denied acknowledged events](bugs/a-refill-left-out-rooms.md).
- [A relay could blank a message for good in a resident's timeline](bugs/a-relay-blanked-a-message-in-a-timeline.md).
- [Two honest residents differed for good once one took the other for removed](bugs/a-removal-was-undone-on-one-side-only.md).
- [A kicked or banned server read all later messages of a knock room](bugs/a-removed-server-widened-what-it-may-read.md).
- [A repair told the admin to send an ACL that denies every server](bugs/a-repair-sent-an-empty-acl.md).
- [A repaired server was ready without its events' keys, and the next lost disk ended the room](bugs/a-repaired-server-was-ready-without-its-keys.md).
- [A repeated join claimed a copy that was never made](bugs/a-repeated-join-claimed-a-copy.md).
- [`audit` missed a reset if the merging event was rejected](bugs/a-reset-at-a-rejected-merge-was-missed.md).
- [A resident kept a message blank for minutes or days, although others had it whole](bugs/a-resident-kept-a-message-blank.md).
- [A restart could shuffle a member's outbox, and it never sent again](bugs/a-restart-shuffled-the-outbox.md).
- [After a restore or an import, expired keys signed requests again](bugs/a-restore-revived-expired-keys.md).
- [After a restore, a member sent a retried message twice](bugs/a-restored-member-sent-a-retry-again.md).
- [A server that was catching up obeyed a banned moderator's redaction](bugs/a-restored-server-obeyed-a-banned-moderator.md).
- [A restored server shut out the resident that had what it lost, for good](bugs/a-restored-server-shut-out-what-it-lost.md).
- [A resident signed a restricted join for a user whose ban it held](bugs/a-restricted-join-was-signed-after-a-ban.md).
- [A retried invite of a remote user was made twice](bugs/a-retried-invite-was-made-twice.md).
- [After a lost disk, a retry sent a redacted message again](bugs/a-retry-sent-a-redacted-message-again.md).
- [One member's second of sending left residents many minutes of merges to work out](bugs/a-second-of-sending-left-hours-of-merges.md).
- [A server that was shown as having left a private room went on reading it](bugs/a-server-that-had-left-went-on-reading.md).
- [A contact that refused `/state_ids` kept its false members for ever](bugs/a-silent-contact-kept-false-members.md).
- [A stale member answered a ban with 200 and sent nothing](bugs/a-stale-member-answered-a-ban-with-an-old-event.md).
- [A steady supply of large merges that were not quite ancient held back a ban](bugs/a-steady-supply-of-large-merges-held-back-a-ban.md).
- [A stranger's signatures took all the threads that check events, almost uncharged](bugs/a-stranger-s-signatures-were-not-charged.md).
- [A witness that knew of a gap signed that its old heads were complete](bugs/a-stuck-witness-signed-fresh-times.md).
- [The test of 16,400 siblings now and then made one event twice, and never ended](bugs/a-test-made-one-event-twice.md).
- [The test's flood over QUIC reached the limit of its address only by accident](bugs/a-test-s-flood-over-quic-was-too-small.md).
- [Around a removal a member's timeline silently lacked events, and redacted content stayed](bugs/a-timeline-lacked-events-around-a-removal.md).
- [A user who asked to join got the refusal of another user of the same server](bugs/a-user-got-anothers-refusal.md).
- [A contact could blank the state of a join that the module called verified](bugs/a-verified-join-had-blank-state.md).
- [A join was answered "verified" although its user was not in the room](bugs/a-verified-join-left-its-user-outside.md).
- [A contact could drop any ban from a state that the module called verified](bugs/a-verified-join-lost-a-ban.md).
- [A verified join left a member that could never talk or read](bugs/a-verified-member-could-never-talk.md).
- [A wide fork cut honest messages out of everybody's scrollback](bugs/a-wide-fork-cut-the-scrollback.md).
- [Making a room world-readable published its whole private past](bugs/a-world-readable-room-published-its-past.md).
- [After approving a key of a server called `server_keys`, the server never started again](bugs/an-approved-key-stopped-a-server.md).
- [`audit` passed a database that it had not read, and blamed a sound one](bugs/an-audit-passed-what-it-had-not-read.md).
- [A test of bad contacts failed now and then, because an earlier newcomer sent the join's state](bugs/an-earlier-newcomer-raced-a-test-s-good-contact.md).
- [Any user of a Synapse could cut that whole Synapse off](bugs/an-edu-cut-a-synapse-off.md).
- [A server that had lost a room gave an empty export and an empty backup, with 200](bugs/an-empty-backup-got-200.md).
- [An event lay for 33 seconds in the inbox of a Synapse with the module](bugs/an-event-lay-in-synapse-s-inbox.md).
- [Any member of a room of version 6 to 10 could make its export useless](bugs/an-export-could-not-be-imported.md).
- [With the module, an honest join of a busy room stayed partial for ever](bugs/an-honest-join-stayed-partial.md).
- [An import beside a leftover write-ahead log succeeded, and was then thrown away](bugs/an-import-was-undone-by-an-old-log.md).
- [After an import, acknowledged events were sent to no Synapse](bugs/an-imported-room-sent-to-no-synapse.md).
- [An acknowledged invite was gone after a restart if the room's name was deeply nested](bugs/an-invite-with-a-deep-preview-was-lost.md).
- [A folder that was put back or emptied in secret answered at once, and lifted a ban](bugs/an-old-folder-lifted-a-ban.md).
- [An older database under a newer write-ahead log undid a redaction](bugs/an-older-file-undid-a-redaction.md).
- [An honest server's origin note made a notary's forgery verify under the true keys](bugs/an-origin-note-covered-a-forgery.md).
- [`audit` had nothing to put back while the banned user was in the room](bugs/an-undone-ban-was-called-harmless.md).
- [On an unknown Synapse, `unverifiable: refuse` let every join in](bugs/an-unknown-synapse-refused-no-join.md).
- [The documented upgrade dropped the events of a server that had gone](bugs/an-upgrade-dropped-a-gone-servers-events.md).
- [Merges with ancient parents cut honest residents off from each other, so that bans and joins did not arrive](bugs/ancient-merges-held-back-bans-and-joins.md).
- [A kicked user's backdated messages were shown, if there were enough of them](bugs/backdated-messages-of-a-kicked-user-were-shown.md).
- [Blanked state events passed as the room's state, without a word](bugs/blanked-entries-passed-as-the-state.md).
- [One deeply nested event made `verify` refuse honest answers, and stopped `follow`](bugs/deep-content-stopped-verify-and-follow.md).
- [`diff` exited with 0 where the sides differed](bugs/diff-called-different-sides-the-same.md).
- [Some settings were accepted, and then the server panicked or never worked](bugs/extreme-settings-were-accepted.md).
- [After a restart, a replica called half a room the current state](bugs/half-a-room-passed-for-the-present.md).
- [Half a megabyte of events on old parents took hundreds of megabytes, and gigabytes in the full room](bugs/heads-on-old-parents-took-gigabytes.md).
- [Heavy key documents kept every later newcomer from becoming a resident](bugs/heavy-key-documents-stopped-newcomers.md).
- [After a burst of merges with ancient parents, a restarted replica stayed unready for minutes](bugs/hostile-merges-kept-a-replica-unready.md).
- [A history of invented third-party invites cost its verifier a thousand signature checks for each](bugs/invented-invites-kept-a-verifier-busy.md).
- [Seventeen third-party invites made a lie impossible to convict](bugs/invites-kept-a-liar-from-being-convicted.md).
- [Junk in gossip was relayed to every resident, and charged to nobody](bugs/junk-gossip-was-relayed-and-charged-to-nobody.md).
- [A stranger's junk invites pushed out an honest one](bugs/junk-invites-pushed-out-an-honest-one.md).
- [One join with junk signatures stopped a server and its replicas from ever starting again](bugs/junk-signatures-stopped-a-server.md).
- [`audit` found no reset among more than 256 forward extremities](bugs/many-heads-hid-a-reset.md).
- [One user's old timestamps made a member drop other users' messages from a gap](bugs/old-timestamps-emptied-a-members-gap.md).
- [One flipped bit discarded every intact event after it](bugs/one-bit-discarded-every-later-event.md).
- [One request for a join left three events in the room](bugs/one-join-left-three-events.md).
- [One JSON key in an event stopped every timeline, and kept a room from its replicas](bugs/one-json-key-stopped-timelines.md).
- [One hostile resident emptied a member's gap, or filled it with history](bugs/one-resident-emptied-a-members-gap.md).
- [One witness of three made a member read-only, and spoilt joins](bugs/one-witness-made-a-member-read-only.md).
- [A long chain of rejected ancestors split a room for ten minutes and more](bugs/rejected-ancestors-split-a-room.md).
- [Replicas of one operator disagreed for good about an acknowledged redaction](bugs/replicas-disagreed-about-a-redaction.md).
- [Waiting events that were scattered over several residents resolved at about 55 a second](bugs/scattered-events-resolved-slowly.md).
- [A stranger froze every room by having slow host names looked up](bugs/slow-names-froze-every-room.md).
- [Waiting events, invites, appointments, fraud proofs and deletions did not outlast a disk](bugs/some-acknowledged-things-were-not-refilled.md).
- [A stranger could make a server keep 32 MiB of key documents for every room](bugs/stapled-key-documents-had-no-bound-over-all-rooms.md).
- [The simulation's checker refused a good certificate](bugs/the-checker-refused-a-good-certificate.md).
- [The module resolved with a copy of an event that Synapse had not stored](bugs/the-module-resolved-with-an-unstored-copy.md).
- [Two servers with empty disks vouched for each other, and denied what they had acknowledged](bugs/two-empty-disks-vouched-for-each-other.md).
- [Two key documents of one server could be saved under one name, so that a key was lost at a restart](bugs/two-key-documents-shared-a-name.md).
- [Two slow readers kept every Matrix server from reading the state of any room](bugs/two-slow-readers-took-the-state-from-all.md).
- [Answers that a stranger did not read took memory without a bound](bugs/unread-answers-filled-the-memory.md).
- [We acknowledged our own user's event that no Synapse can store, and the next ones went with it](bugs/we-made-events-that-synapse-cannot-store.md).
