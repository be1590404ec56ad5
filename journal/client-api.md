# The client API, and one stream for all of a user's rooms

No person could use the verified join, because no client could connect. A bot needed one long poll for each room.

**Decision.** `users` numbers the changes of all rooms in one durable stream, and applies the history visibility. The local API and
`client` both answer from it. Of the options below only the chosen ones were built. The others lost on argument, and have no figures.

## What a sync token is

| Option | Why not |
|---|---|
| Each room's own cursor, in the token | A cursor has about 60 bytes, so a user of 1,000 rooms would send 60 KB in a URL |
| Those cursors, stored for each device | One message for 2,000 waiting clients would be 2,000 writes |
| A counter in memory | Every restart would make every room `limited`, and repeat its last events |
| **A durable counter, and a *mark* for each change of a room** | It costs one more commit to `server.db` between a send and its delivery. All rooms share that commit |

A mark has the length of the room's log, its fingerprint, and the heads of the current state. So the change of the state between two tokens is the
difference of two states, and includes whatever a merge has done. The stream begins with its first question, so a server without clients pays nothing.

A restored folder would use the same numbers again. So a token names its run of the server, and counts only up to the last number that the folder knows of that run.

One room that cannot be read must not hold up a user's others, and a token must not pass its events unnoticed. Such a room gets a mark that says it was skipped.
Whoever passes that mark gets the room anew, with `limited`.

## A state event that has lost

A client applies `state` and then each state event of the timeline. If the last topic in the timeline has lost a merge, the client keeps the wrong one.

- Leaving the loser out silently breaks "each event, or `limited`".
- Repeating the winner fails, since clients drop an event whose ID they know.
- Correcting it in the next answer shows a wrong state in between, and the token would have to remember it.
- **The timeline begins after the loser, and says `limited`.** The price is that a bot which ignores `limited` misses the messages before the loser in that one answer.

## Accounts

A user's devices are in the account's own row. Replicas remember only 4,096 deletions, so with a row for each token an old copy could undo a logout.
Filters are not stored at all: the ID is the filter.

## What it costs

[The timings](../docs/results/performance.md#the-client-api) are of the whole design. Its parts, such as the one span that all who wait in a room share, were not timed apart.

The release binary has 69.0 MB at `428fb645`. It had 61.1 MB at `3609784e`, and other changes between the two account for some of that. I guessed that ruma's types and the handlers
were to blame, and built `users`, `client` and `ruma-client-api` with `opt-level = "s"`. That gave 68.6 MB, and a p99 of 89 to 131 ms for the long polls. It was not worth a setting.
Where the rest lies is not known.

## What was wrong at first

- **One of three new invites went missing.** The list of invites asks each sender whether its invite still stands, and a sender disowns one until
  it has saved it itself. The stream asked at the very moment of arrival. It now goes by our own view alone.
- **Ruma panics on a login without `type`.** The test that walks all routes found it. We check that field first.
- Ruma refuses matrix-nio's first request to register, and its joins, which have no body.
- **Right after a restart, a name could be registered that was in use.** The list of names came from the marks, and a room that is catching up gets none. Such rooms' logs are now searched.
- **Hidden events were taken out of a finished span.** Its lazy members and its `limited` still told who had sent them, and a filter could ask for any sender.
  The history visibility now applies while the span is read. The shared span is used only by those who may see all of it.
- **A new display name undid 3 of 40 kicks that raced it.** One job now finds the user joined and saves the event. A lock in the client API would have missed the operator's kicks.
- **A limit for each user did not protect `limits.rooms`**, since one token makes any number of accounts, and joins were not counted. A user's share now shrinks as the server fills.
- Twelve requests for a page of 300 large events took 210 MB, and a filter of 60,000 stars took 5 s, both in a debug build. Pages and filters now have a size in bytes.

## Limits on what a user has the server fetch

A contact's word on a room's size could have refused a large join before it begins. But the user chooses the contact, and Synapse gives no size.
So the join is watched, and given up at `client.fetched_events`. A member's budget at its residents is shared out by counting what each user has it fetch.
Its default follows from the residents' default budgets by estimate, and was not tuned on traffic.

## The first sync since idle rooms are unloaded

A user of 1,000 rooms had a first sync in 0.16 s at `428fb645` on a quiet machine, when all rooms stayed loaded. At `3faad224` it takes 1.6 to 2.1 s at a load of 86 to 155,
with 4 s of processor time, since each room is loaded for it. The guess was that one slow room held up the 16 that are read at once. Reading them out of order gained nothing:
2.0 to 2.8 s against 2.0 to 2.4, in four syncs each of a debug build. A profile of context switches shows waits for the lock of tokio's blocking pool, and for SQLite's allocator.
