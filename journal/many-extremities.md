# A certificate for every answer, whatever it costs

**The problem.** Any server in a room can make thousands of forward extremities. With 2,000 the `history` link of the current state
was too long for HTTP, and with 16,400 the current state was an error for good. A request with an old `?since=` worked for
up to a minute on the room's thread, and then answered 200 without a certificate. Four slow readers took all `history` streams.

**The decision.** Cost is estimated before the work. A costly merge is made on a copy of the history, a costly
certificate is refused with the `history` link, and `history` itself takes any number of heads.

All figures are from single runs of a development build (`opt-level = 2`), on a 32-core machine with a load of about 30.
"Held" is the slowest answer to `GET …/seals?from=0&to=1`, which was asked every 5 ms meanwhile.

## Naming 16,400 heads in a link

| Option | Why not |
|---|---|
| Only `POST` the heads | The documented field is a path that can be fetched |
| Store each set of heads under its hash | A read would write, and something would have to expire |
| The room's length at that moment, and a digest of the heads | **Chosen** |

Forward extremities are a function of a prefix of the log, and positions survive a restart. So one pass gets them back,
and nothing is stored. The digest makes a wrong answer impossible after a repair, or on a replica with another order.
There the link still works while the heads are the same, and `POST` works always.

## The merge

`GET …/state` first compares the heads' states, and stops at 50,000 differences or at the room's length, whichever is
more. The second bound is there because the copy is made on the room's thread, and costs the room's length anyway. It
also keeps the heal of a large room, whose merges reuse each other's work, from being done on a copy.

| 16,400 forward extremities | First answer | Held | Again | `history` | Peak memory |
|---|---|---|---|---|---|
| sibling joins | 1.16 s | 31 ms | 14 ms | 2.1 MB | 94 MiB |
| sibling topics | 1.13 s | 19 ms | 17 ms | 2.2 MB | 93 MiB |
| sibling power levels | 1.13 s | 14 ms | 20 ms | 2.9 MB | 99 MiB |
| a comb, at 806234c | 2.0 s from the chosen parents, and 9.6 s more for all | 16 ms | 15 ms | 4.3 MB | **2,158 MiB** |
| the same comb now | 1.12 s | 16 ms | 24 ms | 4.3 MB | 111 MiB |
| two combs that grow in turn | 2.0 s from the chosen parents, and 11 s more for all | 43 ms | 35 ms | 4.3 MB | 365 MiB |

The comb is a chain of joins with one message hanging off each. It was tried only for completeness, and showed that moving
work off the room's thread does not bound it. The resolver compared every parent with the first, and kept every
difference, so memory grew with the square of the heads. Whatever is not the same in all parents also differs between two
neighbours, so beyond 20 parents it now compares neighbours, and removes repeats as it goes. Merges of an event's own
parents read what they always did, so no certificate changed.

Two combs that grow in turn still take quadratic *time*, since no parent is near its neighbour. The answer is then the
chosen parents' for longer, and says so. A server makes one such merge at a time, so other rooms' costly merges wait for it.

A request waits two seconds for the copy before it falls back. Answering at once from the chosen parents was the first
plan. In a room where the state keeps changing, no finished merge would then ever be the one that a request needs.

## `since`

The planner already walked from the target down to the checkpoint. The same walk now adds up a cost for each step, and
for each entry in which a merge's parents differ, and gives up at the budget. In `roomstate-lab generate --scale 0.1`
(221,542 events), with a budget of 2,500 plain steps:

| Events back from the newest | Answer | Time |
|---|---|---|
| 100 | 200, 244 KB | 28 ms |
| 1,000 | 200, 3.3 MB | 285 ms |
| 2,000 | 422 | 7 ms |
| 10,000 | 422 | 4 ms |
| 221,522 | 422 | 4 ms |

The weights were guessed to make that budget a second, and it was less than half of one. So the budget is now 5,000 steps.
It is still spent on the room's thread, behind other work. The merge of a 50,000-event heal no longer has a `checkpoint`
certificate from a server. `roomstate prove` has no budget, and still makes one.

## Slow readers

A stream held 40 bytes for each event in an origin note, which is why there were only four. It now holds four bytes,
and the limit is on the events of all streams together. Closing the *slowest* reader when all places are taken was
considered and dropped: when many honest newcomers share one uplink, they would close each other's streams and none would
finish. Only a reader that has taken nothing for ten seconds gives way, and one remote server gets two places. Eight
hostile servers that are in a room of two million events, and keep reading, can still take all sixteen.
