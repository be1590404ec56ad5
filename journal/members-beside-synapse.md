# Members beside Synapse

**The problem.** Matrix assumes that every server in a room holds the room. Synapse answers an invite through the
inviter's server, expects each event from somebody who can also supply its ancestors, and stops sending to a server that
fails. A [member server](../docs/protocol/members.md) has no history, cannot make a join template, and does not know
which of 4,000 servers run Synapse.

**The decision.** Residents do all of it. The one that takes a member's event sends it on. A member hands Synapse's
joins, knocks and leaves to a resident with Synapse's own signature, and answers everything else with 200 or 404. Only
the chosen designs were built.

## Passing a request on

| Way | Why not |
|---|---|
| The member asks in its own name, for another server's user | The resident would need a second set of checks. In a restricted room the template tells whether a user is in some other room, which only that user's server may learn |
| An HTTP redirect | The request's signature names the member as its destination |
| The member builds the answer to `send_join` | It needs the auth chain of the room's settings, and the names of all servers in the room |
| **The same request, with both signatures** | Chosen. The handlers are unchanged, and see Synapse as the sender, so that resident also sends it the room's events from then on |

A request's signature has no time in it, so a relay can repeat a request for ever, and it reads the answer. That is why
only a server that may read the room can be a relay, and why `backfill` and `state` are not passed on: the member would
see history that is visible to Synapse and hidden from itself. Synapse asks the next server after a 404. After joining
through a member, it got its full state from a resident without any help.

**A wrong guess.** We expected restricted joins to work through a member, since Synapse sends the signed join to the
authoriser's server. Synapse 1.167 refuses the template first: "has an authorising user that is not on" the server that
it asked. It then tries the next server in `via`. An invited user needs no authoriser, so answering a member's invite is
not affected.

## Invites and the outbox

Each event in a member's outbox cites the one before it, so that the feed bringing one confirms all earlier ones. An
invite must first be signed by the invited server, which may take 30 seconds.

- Holding the member's turn for that long would let one slow server silence all its users.
- Making the invite again if the outbox has moved would leave the invited server with an invite that is not in the room.
- **So an invite is made on an empty outbox, and enters an empty one.** It waits for a round of the feed if the member has just sent
  something, and other events wait with it. That is about one invite a second.

A join that a resident authorises never enters the outbox. Its parents are that resident's choice, and if they did not
exist, every later event of the member would cite them. The member answers once the feed has proven the join, so that
the user can talk at once.

## What the tests against Synapse found

`roomstate-lab interop --only members` took 31 s for its first four steps in one version, on a busy machine. 19 s of
that is the step with six invites, two knocks and their answers, because it waits for a round of the feed after each.

- Room notaries in the create event and the `roomstate_txn` field needed no change: Synapse keeps both, and hands them out whole.
- The first run lost a member's join. Synapse's user made the room invite-only a few milliseconds after the join, before
  Synapse had it, and state resolution undid the join. The member said so and joined again. The test now waits until
  Synapse has the join.
