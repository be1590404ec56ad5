# The inspector, and what writing the operator's guide turned up

**The problem.** An operator wants to browse a room of two million events without holding up its joins, and without opening the
local API to other web sites. Writing the operator's guide also showed that a new key, a backup, a downgrade and a restore did not
work.

**The decision.** The inspector reads unproven states and the graph in short slices, at the lowest priority. The local API checks
`Host` and `Origin`. A backup streams SQLite's main files while commits go to the write-ahead log.

## Looking at a room without getting in its way

A room does one thing at a time, and joins queue behind whatever that is. So the question was less how fast a page
loads than how long it holds the room.

**The state.** The obvious source was `GET …/entries`, which exists. But its pages are proven, so an old state is first
recalled and then hashed, in one job: a second, during which nothing else moves. A person needs no proof. And a state
is stored as changes to an earlier one, so following those back gives every entry with no recall at all: the first
change met for a key is the entry. That needs one bit a key, can stop anywhere, and gives the latest changes first,
which is also the most useful order. The price is a page number in place of a cursor, and no alphabetical order.

**The DAG.** Parents are stored and children are not. Taking the events next to one in the log would have been free,
but the log is in order of arrival, and in the full room the second side of the partition begins 27,769 events after
the first: the one fork that matters would not be drawn. An index of children would cost at least 4 bytes an edge in
every room, looked at or not. I did not build that, because sweeping over all later events turned out quick enough.
There are two sweeps, since one misses the other branch of a later merge.

Both run in slices of 16,384 events at the lowest priority.

    roomstate import harbor/events.jsonl --keys harbor/keys.json --data data && roomstate serve --data data …
    node tools/inspector/measure.js http://127.0.0.1:8008

2,216,895 events, a development build (`opt-level = 2`), 32 cores at a load of about 85. Milliseconds, the median / the
worst of 15, each at another event. The probe is a small request sent without a pause; like a join, it goes ahead of the
inspector's slices. Real joins were not measured.

| | Takes | The probe's longest wait |
|---|---|---|
| nothing, for 50 ms | | 5.9 / 16.5 |
| graph, in the newest 1,000 | 1.6 / 8.6 | 1.2 / 6.8 |
| graph, anywhere | 91 / 180 | 6.8 / 12.9 |
| first page of a state, anywhere | 2.1 / 5.7 | 1.2 / 7.1 |
| first page of `entries`, anywhere (not used) | 1,103 / 1,831 | 1,102 / 1,830 |
| a search that finds nothing | 296 / 367 | 10.2 / 17.9 |
| explanation of a merge, in the newest 20,000 | 24 / 2,406 | 9.5 / 42.5 |
| explanation of a merge, anywhere | 53 / 194 | 32.5 / 160 |
| certificate, in the newest 1,000 | 2.9 / 22.6 | 2.4 / 16.8 |
| certificate, in the newest 20,000 | 21 / 263 | 20 / 262 |
| certificate, anywhere | 752 / 2,000 | 751 / 1,999 |
| in Chromium, from the address to the DAG and the state | 243 / 357 | 9.5 / 19.0 |

An earlier run, at a load of 34, had the same shape. Over that run the server grew from 579 to 753 MiB, presumably
from the old states that certificates and `entries` had it hash; the rows were not measured apart.

For the graph and the search, the probe's wait cannot be told from the machine's noise. My guess for the rest was that
explanations and certificates would both be harmless within 100,000 events, and I had the page ask first beyond that.
Wrong both ways: a certificate 20,000 back held the room for 262 ms, and explanations, which resolve on a copy, need no
question. So now the page asks first only for a certificate, from 2,000 back. **It still holds up joins when it is asked for**, and an
explanation far back does so for up to 160 ms. Hashing an old state in slices would mend the first.

## A page on a port that trusts loopback

The local API refused a foreign `Origin`. That left three ways in. A page whose name is made to point at 127.0.0.1 is
*same-origin* and sends no `Origin` with a GET, so it could read every room. A page on any other loopback port passed.
And an `<img>` could start an export. Now `Host` must need no DNS, `Origin` must equal it, and `Sec-Fetch-Site` is heeded.
The cost is that a proxy in front of a server without a token is refused, which on reflection is a benefit.

For the token, a cookie or Basic authentication would have needed no script. But a browser attaches those by itself, and
cookies do not even tell ports apart. A header from `sessionStorage` has neither problem.

Looking at the screenshots found three things that the passing tests had not. A long state key pushed the links out of the
table. Explanations spoke of "#74", and no candidate showed its number. And the font drew the `1x1` in a room ID as `1×1`.
The first two are assertions now, which fail on the earlier page.

## Procedures that did not work

I meant to describe what existed, and read the code behind each sentence first.

**A new key** made the server's past events uncheckable for anybody who had not met it before: `old_verify_keys` was always
empty. The old public keys were in `server.db` all along, so they are now published. A Synapse accepts that document,
and a third server checked the old events through it after ours had stopped. Also, a notary's *retired* key still vouched
for other servers' keys, so that rotating a stolen one cured nothing.

**A backup** needed the server stopped, since `export` leaves out waiting and parked events, and SQLite's lock keeps other
programs out. Three ways, of which I built the last:

- `VACUUM INTO` is one long job, and needs the space twice.
- SQLite's backup API goes in steps, but its Rust type borrows the connection, and so cannot outlive a job.
- With checkpoints switched off, commits go to the `-wal` file alone, and the main file *is* a snapshot.

Its trap is that POSIX drops all a process's locks on a file when *any* descriptor of it is closed. So the reader's stays
open, and a test starts a second server after a backup. The files are frozen one after another, which has a trap too:
parked events move from `server.db` to rooms, so that must come first, but keys must be no older than events, so it must
come last. It comes first, and the keys come again at the end.

The full room's 742 MB took 1.6 s (`curl …/backup`, from the page cache, with no writes going on). The probe waited 16 ms at
most, and the restored server had the same state hash.

**A downgrade** would have done harm. A file of an unknown format counted as damaged, so an older binary would have set
every room aside and served empty ones. Treating the file's version number differently was not enough, because it has no
checksum, and a flipped bit should still be repaired. So `server.db` has a checksummed stamp, which is read before any room.

**A restore** hung in my first trial. A newcomer had joined after the backup and gone, there was no notary, and the restored
server could not check that join. It now borrows such keys from its peers.

## Not done

No container engine and no running systemd were at hand, so the Dockerfile and the unit have not run. The RustSec database was
out of reach, so `cargo deny check advisories` has not either.
