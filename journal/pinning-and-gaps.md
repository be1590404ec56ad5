# Answers that were true, and misled

**The problem.** A review found no wrong state, and yet four ways in which a reader was told something false:

1. An event without ancestors was verified under a create event that the sender had made up.
2. A witness that signed real events under a made-up create event could not be disputed.
3. `roomstate verify` exited 0 on a saved `/entry` answer whose `event`, `entry` and `proof` had all been changed.
4. `resolve`, `explain`, `diff` and the API spoke of "the current state" when they had resolved 24 of 2,219 events.

**The decision.** A verifier refuses an answer whose room its question does not determine, and accounts for every field
of an answer. An answer about the present carries the number of events that it leaves out.

## Which room is an event in?

The threat model said "an ID is a hash of all ancestors, so it pins the room too". That is true only if the create event is
among those ancestors. The code had even met the exception: it marked the create event as cited, so that an event which
cites nothing could be proven. Before room version 12 such an event fits every create event with its room ID.

| Option | Why not |
|---|---|
| Always require `--create` | It breaks every documented command, to guard a case that no accepted message or membership can be |
| Refuse events without ancestors when they arrive | Synapse accepts some, and a verdict would then differ |
| Require `--create` only if no event of the question descends from the create event | **Chosen.** The verifier already tracked which events are cited, so it is three lines |

The other two bases need nothing. A checkpoint names its create event, and so does each statement that a witness signs.

That left the witness who lies about the create event itself. No step can refute that: the room does not exist, so there
is nothing to compute. But an honest server holds all ancestors of what it signs for, and no room has two create events.
So a chain of events from a named one down to the real create event is a proof, and it needs no record, trie or step.

In version 12 the room ID alone seems to be enough, which would make the proof one event long. It is not used. It would
rest on no honest server ever holding a version 11 room whose ID looks like a version 12 one, and nothing here enforces
that. The chain follows only parents that events spell out, and so is the same proof in all versions. An event that
descends from no create event can honestly be in two rooms, and convicts nobody.

## A list of fields that are checked is the wrong way round

`verify` compared seven named fields, skipped any that was null, and ignored the rest. Every field that the API gained
later was thereby believed. Now each check *removes* its fields from the answer, and whatever is left is printed as
`unchecked`. A new or invented field shows up without anybody having to remember it.

Three things turned up on the way:

- **A proof of absence does not name its key**, and neither did the answer. `/entry` now has `type` and `state_key`.
- **Comparing event IDs is not enough.** Changing a display name leaves the ID as it is, because the ID covers only the
  redacted form. So the JSON is compared.
- **A field can be there twice.** `serde_json` keeps the last, and a person reads the first. Such an answer is refused.

Pages and the answers with very many heads have no inline certificate, so they could not be checked at all. `--answer`
holds them against a certificate that was fetched separately.

## Gaps

Refusing to speak of the present while any event waits was the other option. It would let anybody who can send one event
with an unknown parent silence the room, so the answer is given, with `waiting`, and the commands exit with 3. The count
includes parked events, which are not in the room yet: a missing key is the commonest gap. An answer *at an event* has no
such field, since it never changes.

A file that was merely cut off at the end has no waiting event, and nothing can tell it from a room that is younger.

## Work that a sender can cause

A certificate of steps was run first, and its anchors were looked at afterwards. That let a join overlap its steps with
the witnesses' answers, and let a stranger choose a verifier's work. The order is now the other way round.

A fraud proof has no anchors that anybody vouches for, so the steps also need a budget that counts signature checks.
Counting the real checks would mean a new channel out of the rules, which cannot fail. Instead each *reading* of an
`m.room.third_party_invite` event is charged all the keys that it offers. That is an upper bound, it is the same for
prover and verifier, and it is paid before the work. The price: a merge that replays more than 16 invites against an
offer of 1,024 keys has only a `history` certificate, and a lie about that very merge has no fraud proof.

On a server, an invite used to remember its last 16 outcomes, by offer. A reissued token is a new offer, so 1,000 invites
against 1,050 new keys were a million checks, reported as 51 CPU-seconds. Now an invite remembers the *key* that verified
it, and a later check is a binary search. Failures need no memory, since an invite that fails against its own
`auth_events` is never checked again. `roomstate resolve` on that room takes 0.08 s, all signatures included (a
development build, one run).

Keeping the key in memory would not do. A restored room does not repeat its checks, so the same merge
after a restart would cost the million again. The key is therefore in the event's record, 32 bytes for each such
invite. `roomstate-lab judge --rooms 300` found no difference from Synapse, and all 51 rules rejected something.

## Each crate's own tests

The tests of `certificate` and `resolve` lived in `lab`, because the hostile rooms and the reference resolver did. So
`cargo test -p roomstate-certificate` passed with the witness threshold off. Those tools are now the `testkit` crate, which
knows no server, and each crate's tests are its own. Each of these changes was then made by hand, and caught:

| Change | Failing tests |
|---|---|
| Senders' power in reverse order | `resolve`: `hostile_rooms` |
| Mainline and timestamps in reverse order | the same |
| No check against the state before an event | the same |
| No witness threshold | `certificate`: four in `witnesses` |
| No check that the room is pinned | one in `rooms` |
| No budget for invites' keys; the signer not restored | three in `invites` |

`cargo-mutants` [was run later](mutants.md).
