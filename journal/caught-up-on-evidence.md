# Caught up only on evidence

**The problem.** `caught_up` was true unless one of ten doubts applied, so every case that nobody had foreseen was a wrong answer. At `3609784e`,
a resident that was cut off for 75 s said it without a ban, and so did one that had heard nobody since its restart. The flag also gated
a witness's fresh times, so each honest `false` helped an attacker, and was narrowed again. Joins were withdrawn as `resolved_away` on one liar's word.

**The decision.** An answer lists whom the server has heard, and the flag needs one of those to be recent. The flag gates nothing. What gates is being
*stuck*, which only the operator and the servers that it chose can cause. [The rules](../docs/protocol/caught-up.md) are a pure function, with one table as its test.

That removed the table of denials, the refusals with their `building_on`, the replicas' `has_source` and `is_join_denied`, the inquiry into a denied join, and
the half of `waiting_removals.rs` that interpreted a Synapse's 403. It did not make the code shorter: `deefee56` takes 1,278 lines from `node` and `protocol`, and adds 1,803 with
their unit tests. Asking a Synapse, the shares of the sync places and `heard` itself are all new. There is one more timer.

## What each part gains by itself

| Part | Before | After |
|---|---|---|
| The rule | Cut off for 75 s, or restarted beside a dead server: `true` without the ban | `false` 30 s after the last word at the latest, and from the start |
| Asking a Synapse | Without it, the rule would leave every room beside a Synapse `false` | `true` throughout 45 idle seconds. A missed event is fetched without waiting for the next |
| Shares of the places | Beside 1,000 rooms with a hung server, 16 to 30 of 30 other rooms served an old state for 25 s | none, in one run of each of two scenarios |
| Stuck | A member said `stale: false` without a ban, and its join reset Synapse's state | The member is stale, and the join is refused |

## Choices

**How to ask a Synapse.** Only a template shows its forward extremities. That of a join would do, but a kicked user of a public room gets one too, and a restricted room makes it look
for an authoriser. That of a leave is given exactly while the user is in the room. Asking only when a client does would spare idle rooms, but the first answer after every pause would be `false`.

**A room with members only.** A resident whose other servers are all members could never be caught up. So a server that has lately said that it has no copy is not "another server".
Its 404 is no evidence about anybody else, since a resident can be cut off from all but a member.

**Replicas.** A replica passes on whom it has heard, with the times. If it never counted itself, a room of one operator's replicas could never be caught up. If replicas were no "other servers",
one that is cut off would be. So it counts just where there is nobody else.

**A denied server.** Counting it as another server lets any denied spammer keep a lone resident `false` for good. Leaving it out lets two admins' servers that deny each other both say `true`.
It is another server while it may set the ACL, which needs no memory of what it has shown us.

**Whose refusal matters.** With only the operator's choices, newcomers whose joins had lost together heard each other and said `true` while the room's creator refused them. That had been `false` before.
So a server that could have shut us out counts too. Anybody's refusal would be simpler, but an honest resident refuses a newcomer until its join arrives.
Counting every server that was in the room before us was weighed later, and not built. Newcomers whom such a server rightly refuses get [the same bytes](bugs/one-old-server-had-every-join-withdrawn.md) as those whom it lies to.
So one early member without power could keep all later servers `false`, which `lost_joins::an_older_server_s_denial_without_power_changes_nothing_while_another_is_heard` forbids.

**What "cannot take" means.** A waiting event of a chosen roomstate server does not make a room stuck: in a heal, gossip leaves such events waiting for as long as the pull lasts, and all
witnesses would stop at once. Only a pull that meets an unusable copy does. A Synapse cannot be pulled from, so there the same events must wait at two looks.

**What was kept.** A removed witness, and a restarted one that has yet to hear its own witnesses, still sign no fresh time. Neither is stuck, but both know that they may be far behind.

**The wait after a start.** Counting it from when each request leaves is not enough. With 16 places and 5 s for each request, the last of 1,000 rooms would ask a hung server after five minutes.
So one unanswered request ends all that queue for that server, unless it has answered another meanwhile. Queueing extends the wait by a minute at most, or a server that answers slowly in many rooms could hold up a start at will.

## What went wrong

- The first version recorded each round's 404 from a Synapse as its silence. The room then never found it due for asking. The same 404 also closed its gap, so a stuck resident offered old parents
  every few seconds. Only the scenario with a real Synapse showed the second.
- A room that a replica handed back had forgotten the contacts of its join, and never asked one without a user again. The old flag had hidden that.

## The test that failed on a busy machine

`a_mirror_with_a_source_forgets_a_refusal_without_events_once_its_server_is_gone` waited for a mirror to be refused. A mirror looks for joined servers only while it has no source. So the test passed only if the refuser joined before the mirror's first sync with its source.
At `3609784e`, in one run each, a refuser that joined at once was asked, and one that joined 20 s later was not asked in 40 s. No wait would have helped. The refuser now calls the mirror, as a resident would.

## Three liars

Without witnesses, each lying contact can take a join on parents that only it has, and then stall its history. Nothing tells it from an honest contact before the join is signed.
So "two join events at most" and "any number of liars" cannot both hold, and [the first had been chosen](bugs/one-join-left-three-events.md).

`0af7feb9` tried the second. It signed a further join while each one so far had been welcomed by its proposer alone, and had a history that was false or overdue. The old test with three liars then passed, with four signed joins.
An independent reader showed why that is worse: the number has no cap, one liar's referrals suffice, and so do honest contacts that are cut off from each other and have slow histories. A failed join costs time, and a third event breaks a promise.
So the old test asked for something that cannot be had, and the change was undone.
