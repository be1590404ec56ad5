# Policy servers

**Problem.** Since Matrix 1.18 every server must have its events signed by the room's policy server, and should hide the events that it refuses.
A script that Synapse 1.167.1 passes showed four faults. Our events had no such signature, we sent spam, we showed spam, and `verified_copy` dropped
the signature from the events of the policy server's own users.

**Decision.** No job waits for a policy server. A job that needs its answer ends, and is run again with it. Others' events are judged when somebody
first reads them. The options below were weighed by reading, and only the chosen ones were built. Nothing was timed.

## Sending

A resident drafts and admits an event in one job, and nine callers rely on that for checks of their own.

| Option | Outcome |
|---|---|
| Split each caller into drafting, asking and admitting | Each would need its checks twice |
| Sign after saving | Refused events would be in the room already |
| **Run the job again** | `Signer::admit` ends the first run. The second drafts anew, which repeats every check, and then admits the signed event in place of the new one |

A signed event can be overtaken meanwhile, as a plan can, and the same functions tell. After two such rounds the third event goes unsigned.
The policy server has approved its content twice by then, and otherwise a busy room could hold up a ban for good.
Dummy events and renewed bans go unsigned if they must, since the state's soundness cannot wait for a third party.

For members, the witness could have asked on delivery. But a refusal would then drop the events behind the refused one, and a dead policy server
would block the outbox, with the event that removes it. So the member asks before it enqueues. The two authors stay: they share the request, its errors and its limits,
and each has a loop of a dozen lines around that.

## Reading

| Option | Outcome |
|---|---|
| Ask on arrival, as Synapse does | Every witness would ask about every unsigned event, although nobody reads there. Timelines would need a durable mark of how far that has come |
| **Ask at the first read** | A room without readers asks nothing |

Synapse waits 30 seconds, and then hides the event for good. A reader here waits 5, once for all events while the policy server stays silent.
It then gets `limited`, which is true, and the event can still be shown later. The price: spam that nobody read before the policy server was removed is shown.

The state before an event cannot say which policy applies, since old parents would evade it. The order of the log does.

## Members

Frames have no signatures, and their verifier refuses any. Allowing one would have let any relay break earlier members' feeds, in any room, by adding it to an event.
A proof of the policy entry in every frame would have cost every room. So a member asks a resident which events lack the signature.
That word is unproven, but the member asks the proven policy server itself, so a lie hides nothing that the policy server signs.

A member's first message needs no request, and must not need one in rooms without a policy server. So the welcome and the feed carry a hint, in places that earlier versions ignore.

## Wrong guesses

- Keeping an unchecked signature of the sender's own server looked harmless. But a server may publish a key under `ed25519:policy_server`, and whoever knew that would refuse the copy.
  That signature now counts only where no other does.
- The first test found invites without the signature, and the invited server was blamed for dropping it. In fact an invite without a plan took a path that never asked.
  The inviter puts the signature back all the same, since the invited server chooses which copy is saved.
- A hidden redaction was expected to erase nothing. Synapse stores the redactions of soft-failed events too, so ours erase.
