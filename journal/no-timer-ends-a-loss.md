# No timer ends a known loss

[The rules](../docs/protocol/federation.md#catching-up) replace the part of [the earlier ones](catching-up.md#after-a-known-loss) that was about losses.

## The problem

A backup was restored on a new machine. One stale resident answered, and the one with the server's last ban was down. After ten seconds the server listed its own loss,
and served a present without that ban. It knew enough to wait. Another server had lost all but its key, named no loss, and answered 404 for its room.

The wait ended by a timer because no stranger was to hold up a recovery. Each attack on that had gained an exception: a note of the last 16 removals, of the servers that remained, of 32 leaves,
and of a deserted room's forward extremities; and `awaited_removals` between replicas. Seven scenarios still failed.

## The decision

A stranger may cost the operator one command after a loss, and never after a restart. The room then waits for every server that it knows as a resident.

**Who is known.** These were considered, and only the last was built.

| The list | Why not |
|---|---|
| Every server in the room's state | Most are no residents, or have vanished. A room with 20,000 of them must refill by itself, and would never |
| The 16 that had last answered, which were stored already | A server with many names chooses that sample. It also keeps a banned server, which then hides its ban |
| That, and the note of removals | A ban that is lost everywhere then needs the operator, although all residents have answered. And the note was the code to be rid of |
| Servers that have synced with us, until they go | |

Striking a server off before its ban is acknowledged does all that the note of removals did: the banned server is neither awaited nor believed. A commit looks at the present only if it
touches a listed server or the ACL, so the exception for backlogs went too. Nobody is pushed out of a full list. The list is marked as cut instead, and then only the operator opens the room.
The lists of earlier releases were samples, so they count as cut until the room has served once.

The ten seconds stay as a floor. They end nothing, and without them a server that had joined elsewhere a moment before the loss would get less time than it had.

**Replicas.** One that has lost something too sends its list, and the others wait for the union. Having it say only "I still wait" was rejected on paper: two such replicas wait for each other beside an intact third.
A replica that was named after the loss never vouches. That alone closed the two scenarios with old copies, which [the takeover of losses](bugs/a-later-replica-passes-an-old-export.md) had left open.

**The key.** A first start and a lost machine have the same folder, so the evidence must come with the key.

| Evidence | Why not |
|---|---|
| Every existing key with an empty folder is a loss | Every script that writes a key beforehand would need a further step |
| The first start appends a line to the key's file | It rewrites the one thing that cannot be replaced, cannot under systemd, and Synapse's format has no such line |
| The key's ID has its date, and a key older than a day is used | It misses every loss on the first day, and is a timer again |
| The `.succession` file beside the key | Kept for keys that others have made. Alone it misses a copy of just the key |
| `roomstate key` leaves `KEY.unused`, which the first start removes, and the key's ID says that roomstate made it | |

A mark of being *new* fails safely: if it is left behind, the cost is one `accept-loss`.

**The gate** is one layer on every listener, and closed for a route unless it lists that route. It closes on `behind`, and not only on a known loss,
because a folder that was put back with its notes learns of its loss only from a replica, and gave redacted words until then.

## Wrong guesses

That rule seemed to make the takeover needless, so it was deleted. But the rule protects only the server that has the loss. Its new, intact replica then served an old export
as the present, and answered 404 for the lost rooms. A review saw that six tests had been weakened to allow this. The takeover is back, and so are their assertions. Two things differ:

- The server whose loss is taken over does not count as a later replica of that loss. So its word ends the wait once it has caught up, and the new replica may know no resident of its own.
- A loss that was only taken over does not explain why a replica holds no generation. That replica still counts as a later one.

A smaller design kept the other's loss in memory only, and was not built. The old code had already been through the cases of a former replica, and of a room that is brought before the two meet.

The exception that gave content in a room without other servers was to go altogether. But an operator who imports a private room into an old folder must be able to read what the file had.
So it stays for exactly that: a room that is still as it was imported, and for which neither its state nor the notes name another server.

Two copies of the list were at first brought together only in memory. A folder that had caught up by its notes then kept its old list, and so did its next backup. Reading them now makes them alike.

## What was run

Six of the seven scenarios hold, and the seventh is the second case below. The four scenarios with replicas or a new machine were not run against each change alone.
On a busy machine, 16 seeds of `simulate --comebacks`, 24 of `simulate` and seed 4102 of the promise check kept every promise. No operator was needed in the first and the last.

## What stays

- An event with `copies: 0` that only unknown servers hold, or that all its holders hide. After a restore without notes, that includes a banned server which is the only known resident.
- A server drops its replica while that is down, makes a room, loses its folder and notes, and names the replica again. All that is left has the same bytes as after any replaced machine, so it answers 404, and names the loss in that error.
  A 503 for every unknown room was rejected on paper. It fails each transaction that has an event of such a room, so after any replaced machine a Synapse could be held up until an operator came.
- A key that another program or an earlier release has made, if nothing but that file is left.
- A new replica reads all its rooms before it takes over a loss. If it cannot have them all open, it stays behind until a loss is accepted at either server.
- A resident that has left is not awaited, though it may have the only copy of something.
