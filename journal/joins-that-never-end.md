# A join through a Matrix server ends

## The problem

A room's first witness has to get in through a server that speaks only Matrix, and must then fetch the whole history. Runs against Synapse 1.167.1 and Conduit showed five
ordinary ways in which that never ended. The client got 200, the room saw its user, and every message got 503.

| Cause | Before |
|---|---|
| The history was asked of 16 arbitrary servers | Among 102 servers the founder got no request in 120 s |
| A page could have 8 MiB, and Synapse escapes all but ASCII | 50 messages of 60 KB in Cyrillic stopped every later join |
| Conduit's pages begin below the events that are named | No gap over 4 MiB was filled, and a join fetched each page twice |
| The join failed after Synapse had taken it | Its user stayed in the room, and a leave got 403 |
| Events or keys are gone for good | Nothing said so |

## Whom to ask

Any fixed list fails, since the one server with the old events may be anywhere in it. So the join stores every server that it hears of, up to 10,000, in the order of
`protocol::join::plain::Clues`, and `Search` goes through all of them. Each is asked for three missing events, and only one that has some is asked for pages.

The door takes history only from a join's contacts, of which a room keeps 64. Making each helpful server a contact would have let a banned one bring new events.
Instead, other servers are asked only for the join's own ancestors, and those count as delivered by the contact. The join's hashes vouch for them whoever brings them.

## How large an answer may be

| Option | Why not |
|---|---|
| Three times the limit | Python's encoder makes six bytes of the character DEL, so a member could still overflow a page |
| Halve a page that is too large | Each try wastes up to the whole limit, and a state has no pages |
| **Read the answer one event at a time** | Chosen. Memory then depends on the events, and not on their escapes. Of `send_join` only a few events and the IDs are kept |

Only time still shrinks a page: to a quarter after a timeout, and it doubles again after each quick answer.

## A join that fails late

Leaving at once was the simplest rule, but it uses up an invite because of a short outage. So the join is stored before it is sent, as a verified join is.
If the contact's next template cites it, the same event is sent again, and the room sees one join however often it is tried.

## A join that stalls

| Option | Why not |
|---|---|
| Every stalled join leaves | Crossing a gap by hand needs a user in the room, and `auto_join` would join and leave for ever |
| Fail the client's request after its 20 s | A founder that is down for a minute looks the same as one that has vanished |
| **A client's join leaves after two minutes, and the operator's stays and says why** | Chosen |

Progress means that the set of ancestors which the join lacks has changed. Counting the room's events would have let ordinary talk keep a dead join alive.

The first version left closed rooms after two minutes too. One plain member's server was then down for three minutes, and the invite was gone for good. Such a join is now kept for an hour.

The client has had its 200 by the time of the stall, and learns the cause only from its next request. A first answer that names it would be better, but the server cannot know it that early.

## Contacts that cannot help

A resident beyond a gap refused a verified join with 503, so the newcomer repeated it until its deadline: 30.3 s before Synapse was asked. That refusal is now final, and the same join takes 0.5 s.
An alias also lists vanished servers, which cost 9 s. If the first contact speaks only Matrix, the others now get two seconds, and none if they refuse connections.

An alias lists the witnesses too. With two witnesses and a threshold of two, one of them was the only contact that offered a verified join, and so could not count: the join checked the history
after 15 s. Leaving such contacts out would have cost 30 s whenever the others are dead. So they are only spared the join while a Matrix server is the first choice, and get it after all
if the witnesses do not prove that server's. A contact that poses as a Matrix server therefore gains nothing.
