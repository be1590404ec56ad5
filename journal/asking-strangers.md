# A room asks only servers that it knows to belong

**The problem.** [Admission](admission.md) refused the events that a stranger, a server outside the room, *pushed* to
us. But a room synced with any server that anybody had named, and took from it whatever a member had signed, or whatever
a waiting event cited. While the room was being joined it took everything, and remembered that server as a contact for
good. Five of 10,080 hostile seeds at `5a423a3` ended with an event that only strangers had delivered.

**The decision.** A room asks for events only from servers in it, from replicas, and from
[join contacts](../docs/protocol/admission.md#join-contacts). A stranger is not asked, recommended or used as a helper.
It may fill a gap only while its own join waits here. This came in `bb2eb42`.

## What the seeds showed

`roomstate-lab simulate --hostile --seed N` at `5a423a3`:

| Seeds | The way in |
|---|---|
| 101485, 102173, 107965 | The attacker's member named its stranger among its contacts. An honest server pulled from that, or used it as a helper |
| 108333 | The stranger was among a newcomer's contacts, never served the join, and was pulled from all the same |
| 108401 | An ACL-denied stranger had become a contact, and was asked for events that a member's waiting event cited |

## The options

| | Why not |
|---|---|
| Say that an event which a member has signed is the member's, whoever relays it | It is what we had. It is nearly true, but a relay pays only a quarter of an event's cost, names are free, and a stranger was also told our newest event ID at every sync |
| Take from nobody outside the room | A newcomer has no state to tell by, and a mirror has no user in the room |
| Judge sources by the whole state at the join | Stage 2 may never finish, since only liars have the chunks of a false state. And it shuts out mirrors too |
| **Go by who has named the server** | Chosen. The operator's own choices count, and so do their referrals, for as long as the referrer does. It took the place of two tables of contacts |

A contact in the join request counts only once it has answered with a welcome under its own name. Lists of contacts come
from links that anybody can write. A contact that was slow is offered the join again during stage 3, or a hostile sender
could leave a newcomer with no honest source.

**What the old rule had been good for.** The last server of a partition's far side is a stranger until its join
resolves, and all that was said there before comes first. A pull keeps 8 MiB of refused events for a later one that
cites them, and 4 MiB may wait. Anything longer had got through only because its origins were in the room. Now such a
gap is traced backwards by its hashes and fetched again from the old end, as a Synapse's long gaps already were. Keeping
only the links of refused events in the pull was thought through, and would have been a second mechanism for the same
thing.

## The other seeds

**An invited newcomer was refused** (202157 and 207237 in the next 10,080 seeds, and probably the three that had been
left unexplained). Its contact held the invite, but floods of sibling events had taken every parent slot, so the
template's parents lacked it. In 201147 the same happened to a user's own join after a restart, and the user got a 403.
An event now cites its sender's unmerged invite or join if it would otherwise be refused.

**A join took 4.1 s** (103696). A needed witness had just restarted, and took 3.5 s to catch up before it would witness.
With more than 64 forward extremities, a pull asks for their list after it has read the log. The attacker had added to
the room meanwhile, so the list named events beyond that log. The pull fetched their ancestors one at a time, and then
blamed its honest leader. The list is now that of the moment when the log's length was given. That is our reading of the
trace: a seed replays only at one commit, so the cure could not be tried on it.

**A server's last heads were not those of all events** (100872). The scenario was wrong. It asked one more question
after taking the exports, and an old batch of the attacker's was pulled in the 40 ms between. It now takes the exports
again afterwards.

**A test that failed one time in three.** The far side's survivor did not get in when a vanished member had already left
its invite waiting, by gossip. The waiting event was that member's, so the survivor did not count as a server whose join
waits, and its join was refused because the check looked for the invite everywhere but among the waiting events. The
first guess was that the invite had been parked for a key. That was a real hole too, but not this one, which the stuck
server's status showed at once.

## Found by reading

A room keeps 64 contacts, and a new one replaced a random one. One address can have a thousand names that are all in a
public room, and so make up the whole list of every honest server. Keeping the oldest contacts, as Kademlia does, fails
if the attacker was there first. The witnesses and the contacts of the join are now never replaced, are asked every 24 s
or so, and get the first turns at a large transfer. A server whose own choices are all dead or hostile can still be
surrounded.
