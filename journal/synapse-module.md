# Inside Synapse

**The problem.** Chat users are on homeservers, and most of those are Synapse. In a room of 100,000 members, two events that arrive
at once cost it several seconds, and it believes whatever state a join is answered with. It has no hook for either.

**The decision.** A module mirrors Synapse's state groups in our resolver, as a cache that can be dropped at any time. It replaces
three functions that *answer* questions about state, and leaves the functions that *ask* them to run unchanged on placeholders.
Joins are checked against one statement of each witness. [The guide](../docs/synapse-module.md) says how to use it.

## Placeholders, and no rewritten callers

Replacing the resolver alone leaves most of the cost, because its callers read every fork's whole state beforehand and compare whole
states afterwards. There were three ways to stop that.

| Way | Why, or why not |
|---|---|
| Write those callers anew | They also prune forward extremities and keep Synapse's caches. We would have had to translate that logic, and follow each release of it. Not built |
| Have the store return a lazy mapping to everybody | Any of its many readers could then change one, or walk it on the reactor. Not built |
| Run the three callers on an *overlay* of their own object, whose store returns `Unread(group)` | **Chosen.** Nobody else meets a placeholder, and a caller that tried to read one would fail at once |

So Synapse's own lock, cache and guard against deleted state groups still surround every resolution. The same trick puts the check into
`send_join`'s loop over servers.

**The current state is followed, not derived.** It is tempting to call it the resolution of the old forward extremities. That is false
once the server has left the room, during partial state, and after censoring. The mirror reads `current_state_events` once, and then
`current_state_delta_stream`, which Synapse writes in the same transaction.

**There is no hook on storing a state group.** Every hundredth group is a whole snapshot, which the mirror must read at the next fork. That
fork took 316 ms at 100,000 members, where Synapse had spent 1 to 2 s on writing the snapshot. A hook would not help a second worker anyway.

**Only accepted events enter a mirror.** Our merge assumes that a closure holds no rejected event. Teaching it otherwise would have touched
the step function for the sake of states that only a lying `/state_ids` or a changed verdict makes. Those fall back. A room that has fallen back
is left alone for a hundred times as long as the attempt took, so one rule bounds the waste in small and large rooms alike.

**A redacted copy is no reason to fall back.** roomstate's servers wait for a whole copy of power levels, but the mirror reads the very
copy that Synapse resolves with. It only has to notice when Synapse overwrites that. Synapse does not tell its other workers of this, so the
module sends an invalidation of its own in the same transaction.

## Joins

**The first design had a statement for each parent of the join**, to check each `/state_ids` as it came. It was written and thrown away
before it ran: Synapse asks nobody about a parent that it has backfilled meanwhile, so a liar could get round the check. Now the state that Synapse has
*worked out* before the join must have the proven hash, however it came by it. That also needs only one statement.

**One more hash proves all of the partial state.** The state trie keeps members in one half. With that half's hash, the newcomer checks the
create event, power levels, join rules, ACL and all the rest against the signed root, with no proof for each entry. The hash needs no signature, since
a wrong one fits no state. The witnesses are asked between `make_join` and `send_join`, with their keys fetched beside the question. That costs one
round trip. Asking beside `send_join` would cost none, but would leave a join event behind for each bad template.

**An honest answer can fail the hash**, because Synapse drops events whose keys are lost. Refusing would keep such a room partial for ever. Checking
the claimed IDs instead would let a liar have a ban dropped, by spoiling its signature. So the module then asks each witness that vouched, and
takes a state that all of them lead to. That assumes no more than the proof did. No test reaches this path yet.

**roomstate's own join through a Synapse** uses the same proof. It also needs the join's seal and verdict. A statement on the join as the only head
has the seal, and its state hash differs from the one before exactly if the join is accepted. So that took no new endpoint.

## Figures

At 100,000 members, a fork took 65 ms with the module and 7.9 s without it. An event without a fork took 59 ms.

## Wrong guesses

- **That the query plan decides Synapse's time.** With default settings, without JIT, with more `work_mem` and cheap random reads, and without
  nested loops, a fork took 5.3 to 7.9 s, in no order. No statement took over 311 ms in any of them. The time is Python's.
- **The first harness let a room die quietly.** Synapse forgets an event on which its rules raise an error, and then lacks a parent for all that
  follows. It stored 20 of one room's 55 events, and reported no disagreement in its no resolutions. Such events are now stored as rejected.
- **The first lie in `send_join` proved nothing.** The test looked at the final state, which `/state_ids` repairs even in a stock Synapse. The
  control caught that: the lie did not work without the module either. The test now demands that the join itself fails.
- **Timing 200 events in one Synapse and then in the other** gave 19.3 against 11.8 processor seconds, for events that never reach the module. The
  two now take turns every ten events.
