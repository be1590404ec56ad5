# Room notaries

**The problem.** A hostile server showed each resident a different key under one key ID, and joined once at each. Every
resident then built on a join that the others could not check, and the room was split for good.

**The decision.** A room's create event names notaries, and an event there needs a key that one of them has signed. A key
ID may have several keys, so a notary that has been shown two signs both, and everybody admits both.
[The guide](../docs/protocol/keys.md) has the rules and their price.

## What a join pays

A newcomer's key must be signed by a notary that it may never have heard of. The plan was that the template brings the
create event, and the newcomer then asks a notary. That puts a connection, a query and the notary's own fetch between
the template and the join. But the contact knows the notaries from the first request on, and has to ask them for a
Synapse's key anyway. So the contact asks, and the newcomer asks only after a 503 that says that the contact could not.

Three residents and a newcomer with one witness, all behind the sandbox's proxies with a round trip of 200 ms, over TCP.
The figure is the time of `POST …/join` until `verified`, for three fresh newcomers each. It was a throwaway test beside
`cli/tests/serve/notaries/`, in the `dev` profile, and the variants were switched in the code.

| The room's notary | The contact asks it | ms |
|---|---|---|
| none | | 1,425, 1,450, 1,459 |
| the contact | | 1,444, 1,461, 1,459 |
| another resident, also the newcomer's own notary | never, since the newcomer sends its notarised key along | 1,441, 1,429, 1,426 |
| another resident, unknown to the newcomer | when the join arrives | 2,136, 2,138, 2,139 |
| the same | when it has made the template (370b261) | 1,934, 1,931, 1,933 |
| the same | **before it checks the request for the template** | 1,433, 1,430, 1,429 |

The first guess was that asking along with the template would hide the cost. It hid one round trip of three and a half.
Checking the first request takes a fetch of the newcomer's key, and the notary's fetch of the same key began only after
that. Now the two run side by side. So a request that is not yet checked can make us query a notary. A notary limits the
requests of each address, and a stranger's server can make them hang. At most 128 such searches therefore run at once,
and a new one displaces the oldest.

The storm is less kind. `roomstate-lab storm --scale 0.003 --residents 10 --newcomers 30`, one run each, in the `dev`
profile and on a machine that was overloaded:

| Options | Verified join, p50 | p99, which is the worst of 29 | Wrong or unfinished |
|---|---|---|---|
| none | 385 ms | 1,205 ms | 0 |
| `--room-notaries` | 358 ms | 1,217 ms | 0 |
| `--room-notaries --unknown-notaries` | 513 ms | 2,055 ms | 0 |

The last row also loses the stapled key that spares the contact its own fetch, which is so with or without room notaries.
The two were not measured apart. Before the contact asked early, that row was 674 and 3,851 ms with 20 newcomers.

## An event names its key

With 100 keys under one ID, checking an event by trying them took 1,486 to 1,657 µs. With the key's first four bytes
beside the signature it took 29 to 32 µs. Those bytes are in the packed form of every verified event, not only where
there are several keys. Otherwise an attacker would send a million events first and the other keys afterwards. They also
tell "I lack that key" from "that signature is bad", which JSON cannot. So a JSON event with a bad signature is refused
if it was pushed, and is parked as disputed if we fetched it because somebody had built on it.
Certificates carry the bytes only where the prover knows several keys, so ordinary ones are unchanged.

## Decisions that were not measured

- **An appointment is not signed JSON.** A notary signs whatever JSON a stranger publishes as its key document, extra
  fields included. So what an appointment's signature covers starts with bytes that no JSON starts with.
- **A document is kept only once a stored event needs it.** Anybody can have a notary sign keys for new names. The other
  documents share 32 MiB for each room. A verified event carries its documents to the room's thread, so that a flood
  cannot displace them on the way, and they are written in the event's own commit.
- **Pulls and histories ask for documents**, and only copies and first gossip messages carry them. Most chunks bring no
  new server, and certificates keep their format. It costs a round trip for each chunk that does bring one.
- **Each server fetches the room's keys for itself too**, in the background, unless its own notary has signed them.
  Without that, our own sources would never know enough to contradict a forging notary.
- **A key fetch is never refused for lack of a slot.** It displaces the oldest fetch of the address that has the most. A
  limit for each address would have refused honest bursts behind one proxy.
- **Borrowing stays.** Rooms without notaries still need it, and so do create events of versions 10 and 11.

## What went wrong

- The documented way to change a signing key is to replace its file. That made a lone server's rooms refuse its own
  events, because the old key was their only notary key, and was gone before it could appoint the new one. An old test
  found it. Now each key appoints a succession key at its first start. That key is replaced at each change, or the thief
  of an old folder would become a notary of newer rooms.
- An approval was first treated as a pin, and a document that contradicts a pin is ignored. Approving the second key
  under an ID then shut out the first, and the command that should have healed a room left it split.
- At first a notary signed no borrowed key. A refilled replica could then no longer lend what it had got back. It now
  signs what a replica has fetched, but still not what only witnesses have said.
- A request that timed out marked the notaries as out of reach. A notary also keeps a request waiting while a hostile
  server stalls its fetch, so anybody could have raised that alarm. The search now runs to its end, and that decides.

## The tests fail without the fixes

With `federation.believe_room_notaries = false`, both tests of a server that shows different keys to different residents
fail. The tests of an expired key and of hanging fetches fail when their checks are switched off in the code. The test of
junk that awaits thousands of keys was not run against the old search.
