# Checking a source

## The problem

A server in `assume.from` could put any entry into the state after a gap, except in the name of our own users. In the scenarios it removed the room's creator by leaving out
a join, banned the creator by an event that the rules reject, and gave itself power in a third server's name. A plain member can mislead a Synapse, so this is not only about
sources that lie.

A source is named because some history cannot be checked, and lost keys are a common cause. So "check everything" would undo the feature.

## The rule

A server checks a source only once it has a state of its own, which is when one of its users is in the room. `protocol/src/sources.rs` decides on signatures,
and `room/src/room/assuming/` applies the authorisation rules and decides on merges. [The protocol's page](../docs/protocol/gaps.md#what-a-source-cannot-forge) has the three checks.

Our first version also required that the room was serving. But gaps show right after a restart, while it still catches up, so a source could forge anything then.

## Options for signatures

| Option | Result |
|---|---|
| Check only our own users' entries | The behaviour before. `source-cannot-forge-a-third-server-s-power-levels` fails. |
| Leave out every entry whose signature does not verify, but for own memberships | A prototype. It **lifted an honest ban** whose server was down before we had its key, and stayed split from Synapse after that server was back. |
| Require a signature exactly if any key of that server is known | A second prototype, which keeps that ban. By reading, it still lifts one that is signed with a new key while its server is silent. |
| The same, but wait if a known server is silent about the key of a restriction | Our first version. A model that tested it had a moderator's Synapse join and ban within the gap, and then be set up anew. We learnt its new key, took the ban for forged, and **lifted it**. A dropped invite likewise voided the invitee's join and its bans. |
| Require a signature if the sender's membership from before the gap verifies, and never for an invite | **Chosen.** That shows a server which has kept its keys, and needs no record of when a key was learnt. An honest entry is left out only if its server has taken a key and lost it within one gap. |

We wait only for a restriction. Only a server with power can send one, and such a server can already stop our sends. Otherwise a plain member could stop every crossing with a key that it shows only to Synapse.

A search for a key does not say whether the server denied it or was not reached, so the check asks that server once more for what it publishes.

Own memberships and invites stay unchecked. They are nearly all of a large state, and their servers are the ones that vanish. A source can therefore still make a third server's user leave:
`source-forges-no-leave-of-a-third-server-s-user` is a stated limit.

## Options for the rules

The first prototype took an entry unjudged if one of its `auth_events` was missing, so a ban escaped by citing an event that nobody has. The second took every redacted copy
unjudged, which a source can make of its own events. Now an absent auth event counts as not cited, and only a redacted membership that the rules need whole is exempt.

Our first version judged by the whole copy of the cited power levels. Where those had been redacted within the gap, it dropped Synapse's later levels and a ban, and our next message never arrived.
A crossing is the cure for [that split](redacted-power-levels.md), so an entry may now pass under either copy.

The prototypes dropped a rejected entry. A state without power levels lets everybody set state, so our present entry takes its place instead, as for a forgery.

Passing the rules proves little, since an event chooses its own `auth_events`. Power levels that cite no earlier ones pass, and so does a ban that cites those. Only state resolution
catches that, so our forward extremities stay and are merged. Every such merge can reset state, for instance by lifting the ban of a moderator who was demoted within the gap. So we merge only on a sign
that no later event explains. A prototype merged for any new entry that cites older power levels. We exempt a user's own membership, since every join through a lagging server does that.

Our first version also merged for any dropped entry. But an honest Synapse lacks the entries whose keys were lost before it came, which is usual in old rooms. Our next message then lifted a ban on that Synapse.
So only restrictions and our own users' entries count. Keeping the others without a merge was rejected on paper: witnesses that follow one source would no longer agree.

## Gaps without end

A source holds sends up until its gap is crossed. In `endless-gaps-silence-nobody` a plain member has Synapse build on about 44 gaps in a minute, and our user tries to speak twice a second.

| | Messages taken | Longest silence |
|---|---|---|
| Sends wait for every crossing | 14 | 18 s |
| Not within a minute of an earlier crossing | 96 | 12 s, before the first crossing |

The price is that an event may be made on parents that are up to a minute old, which any slow server does too. A waiting demotion still stops it. A crossing from before a restart does not count.
In a room so large that a crossing takes over six seconds, the rest between crossings is longer than that minute, and sends wait for the difference.

## Which power levels excuse an entry

An entry under older power levels first kept our extremity for a merge, and then only if ours forbade it. Both lifted a ban on Synapse after honest events: an invite from a server that lagged,
the second time with invites closed before the gap and opened within it. Now any of the newest 16 levels since ours may excuse it, which gives a liar nothing that citing them would not.
