# Clients on member servers

A member answered 503 to its users' reads, and a client's join always fetched the history. So no person gained anything from the verified join.

**Decision.** The rules in `users` read a room through one trait, `View`. A resident fills it from its log, and a member from its timeline and from proofs.
Only the chosen options were built. The others lost on argument, and have no figures.

| How to have one view | Why not |
|---|---|
| A member keeps the whole state for its clients | The first sync would wait for all of it, and the history visibility needs old states too |
| A blocking trait, with a thread for each of a member's reads | A silent resident would hold those threads |
| **An async trait. A resident's futures never wait, so they are polled once, inside one job** | It costs an allocation for each call, which was not timed |

## What a member lacks

- **The order of the history.** A gap is filled after the events that follow it. Holding the stream back until then would stop it for good if a branch had vanished.
  So events that fill a gap are left out of the stream, which says `limited`, and scrolling back follows the graph.
- **Where a former member's room ends.** Positions cannot tell, for the same reason. I meant to use the depth in the sealed record, but that counts only power levels,
  and an event's own `depth` is its sender's word. The witnesses are asked which events the leave descends from.
- **Its own join, until the first frame.** The join counts as an entry on top of its parents' state, so `/sync` does not wait for a feed.
- **The difference of two states.** A resident names the keys, unproven. The memberships of our own users are proven anew at each change, so that word never decides who reads.

## A 403 after a join that got 200

The outside check met it with seed 47103, and twice more when it was sought. The answer was "you are not in that room", within 2 ms. A further user's join is acknowledged once the witnesses
have saved it, and the request then waits one second for the feed. The users' index knew only what the feed had brought, and refused by that.
The same refusal came while the heads were on a branch from before the join. A redaction of one's own new message got 404 in the same way.

| Option | Why not |
|---|---|
| Answer the join with 503 until the feed has brought it | The heads can still move to a branch without it |
| Count each acknowledged join as an entry, as the server's first join is | A user whose join has crossed a ban would read on |
| Have later events cite the join | If it has vanished with its witnesses, they would block the outbox for good |
| **Keep the ID of each user's last join, and look at it before any refusal** | Refusing a former member costs one proof, once |

## Messages that evade a ban

With seed 47106, the check found such messages in a member's timeline after that ban. Its record is lost, and four further runs of that seed, two of them with fewer kinds of fault, did not break that promise.
It was [fixed later](bugs/a-member-showed-a-message-that-evades-a-ban.md). A member judged each message once, when it came, and a resident when it is read. That allowed two ways, and it is not known which one that run took.

- **A message that came before its ban stays shown.** A test showed that. A client that is told `limited` reads the timeline again, and so gets it after the ban. The check forgets the shown bans at each lost disk.
  Judged without that, two of the four records have 10 and 48 cases. To break the promise as it is judged, one disk must be read twice. By reading, a restart while a loss is still open does that.
- **A ban on an unmerged branch is shown, and the heads lack it.** Later messages pass against those heads. This is by reading alone.

| Option for the first way | Why not |
|---|---|
| Hide the messages when the ban arrives | A former moderator's backdated ban, which loses, would hide anybody's messages |
| Have the witnesses judge each page | Every read would need them |
| List the timeline's restrictions by target, and judge again each message that one of them forbids and is not seen to descend from | Built at `900c5116` and `0b24ffed`, with that test, and taken out. A record then had none of those cases. But such a stored page got 503 without residents or witnesses, or waited 5 to 10 s, and a former moderator could make any page one of those. After 200 bans a read took 0.11 to 0.23 s, against 0.01 |

## Large states

Refusing a sync for one large room would let anybody who can fill a room's state lock its users out of all others. So such a room comes with its main settings, and says so.
Lists are streamed, and need no limit.

## What it costs

[In the full room](../docs/results/performance.md#the-client-api) a client has sent and sees the room after 55 to 123 ms, and has the members after 12.1 to 14.7 s.

I guessed that the resident's budget for one sender held the list back. With `sender_cpu_percent = 100` it took 13.2 to 14.2 s, so it does not.
During a list the contact used 106% of a core, the member 53%, the witness 9% and the client 5%. All ranges come from one resident, which packs one at a time.
Spreading them over several residents, as a join's stage 2 does, has not been tried.

A first sync of 1,000 rooms takes 6 to 15 s on a busy machine, if the server is a member of all of them and one resident proves their entries. In two such syncs that resident took 10 and 12 s of processor time, and the member 3.
By reading, each room costs about seven requests. Each new state also costs a request for every 16 of the member's own users.
