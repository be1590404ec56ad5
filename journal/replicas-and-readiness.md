# Replicas, readiness, and syncing beside hostile members

**The problem.** A server kept a list of every roomstate server that it had met, and treated them all as peers. So a
stranger decided what it required. One visitor to a public room made sends to a private room fail for want of a copy, and
after that visitor had left, a restart never ended. A copy on such a server counted for an acknowledgement, though a wiped
server never asked for it back. "Caught up" was decided in eight places, and in each any contact could say "I have more".

**The decision.** Only the replicas in the settings hold copies, and only they are waited for. One pure function,
`readiness::is_caught_up`, decides. A remote server's answer can make it true and never false, which a test checks for
every kind of answer. The list of met peers is gone, and so are two lists that tracked who might get a copy and which
events were safe elsewhere.

## What an acknowledgement's number demands

"This event survives *n* lost disks" is easy at the moment of the acknowledgement. What is hard is the next loss.

| After a loss | Before | Now |
|---|---|---|
| A silent replica | was given up after ten minutes | is waited for until the operator accepts the loss |
| A replica that is behind, with a rejected event that we lack | counted as up to date, since its log was shorter and its heads were here | has its whole log listed, unless length and digest equal ours. That is 32 bytes an event |
| An event whose parents were "elsewhere" | needed no ancestors on the replica. Elsewhere could be a stranger | always needs them there |
| A room that a replica pushes to a wiped server before the list of rooms comes | counted as newly joined, and did not delay `/ready` | is behind, like the others |

A replica that does not list us could be refused outright, which is less code. But the storm's schedule lists replicas
one way, and so may an operator. Such a server now takes a copy only if we may read the room there and the event
resolves there, since only then would we get it back. Our first pull then had a trap: we took it for a replica, it withheld
its rejected events from us, and its log looked longer for ever. So its answer now says whether it shares them.

**Two gaps stay open**, as [promises.md](../docs/promises.md#what-is-outside-them) says.

- *A folder that was put back in secret, while the replica with the newer events is silent.* To notice, the replicas that
  hear of a write and those that answer a start must overlap. With two replicas, either every acknowledgement or every
  restart would then need both, and one dead machine would stop the others. We kept both available.
- *An unacknowledged event that a mirror has lost, and only a member has.* The member would have to show a server that is not in
  the room an event of a third server. It now offers such a mirror its own users' events, which it did not for messages before.

## A restart without replicas

| Option | Why not |
|---|---|
| Wait for a resident | The only other member may have vanished, or be hostile |
| Go on at once | A server on an old disk would witness an old state as the present |
| **Serve at once, and witness after one answer or 30 s** | Chosen. Users notice nothing, and silence costs only witnessing |

The room finds whom to ask in its own state. That was not enough: a newcomer's resident may be a mirror without any user
in the room, as in most of our tests. So the room also stores the residents that it joined through. They are hints, and
nobody waits for them.

## The one transfer

A room runs one large transfer, so that no event is checked twice. Whoever asked first got the right to lead it, the
*lease*, and a holder came back after 250 ms while the others paused for a second. A member that trickled valid events
could keep it.

| Option | Why not |
|---|---|
| A queue | With *k* hostile names an honest source gets one turn in *k* + 1, and names are free |
| Always the fastest so far | A hostile server that came first is the only one with a speed |
| No lease | Every honest contact's backlog is fetched and checked once for each |
| **The fastest and an untried one in turn** | Chosen. A replica also takes the lease from a holder that has brought nothing |

In `transfer.rs`'s model of 100 turns, the tests hold the honest server to at least 85 against one trickling name, and
at least 49 against a new name in each turn. Until an honest source has had its first turn, each staller before it costs
5 s, or a minute for a large room in the background. Our first version named every contact that claimed to be ahead in a
welcome, and the test with three stallers took 20 s. Now only contacts that have delivered, or that we have been up to
date with, are named, and it took 7.6 s (one run each of `cargo nextest run members_that_claim`, on a busy machine).

## Rejected events

We are up to date with a remote server when we hold its forward extremities. Its log leaves out rejected events until an
accepted one descends from them. That event may come long after a reader's cursor has passed the rejected one. Going
back through the log for it would let one message make every resident list the whole room, so a pull first asks for up
to eight missing ancestors by ID. The `newest` event that a server announces must be one that it would share, or two
servers that each end in a rejected event would tell each other of news for ever.

## What went wrong on the way

- Choosing a pull's helpers when its sync was decided, not when the leader had answered, left a newcomer's first pull with one source:
  the first contact's sync began before the second was added.
- The last server of a far side got back into a public room and not into an invite-only one. Its invite waited, so its join was
  refused, and only a waiting *join* made us ask it for ancestors.
- A newcomer that was banned before its history was complete fetched its ban, and then stayed `joining` for ever, since
  a refusal did not count as being up to date.
- Accepting a loss at first fell back to the rule for a restart, which never ends while the only replica is silent.

The tests of a rejected event, of a ban while away and of a mirror's newcomer (`cli/tests/serve/syncing.rs`) were each seen to fail
with the server of `39f9425`, which had the new rule for readiness and the old pull.

## What it cost

It did not come out smaller. Without their tests, the old modules had 3,457 lines. The state machines now have about 2,100 and their
drivers about 3,200. Inputs, actions and their comments take much of that, and the rest is what is new: withheld events, offers,
removed readers, the choice of meshes and the lease. What always demanding ancestors costs a join during a heal has not been measured.
