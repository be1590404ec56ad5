# Delivering events whose parents Synapse has purged

**The problem.** Synapse drops a pushed event if it lacks the parents and the event is less deep than its purge. That happens to whatever we send while
it is down, if it goes on and purges before it hears from us. Dummy events that cited the dropped one needed a user who could speak, so a muted user's
events and a reader's leave never arrived. They also [lifted bans](bugs/unasked-events-lifted-bans.md), because their merge was judged against our own
parents. Those already hold the old branch, so the merge always seemed harmless.

**The decision.** The follower gets a *carrier*: a deep event without `auth_events` that cites the dropped one. Synapse fetches a pushed event's parents
before it checks the rules, so it stores ours and rejects the carrier. One pure rule, `protocol::delivery::carrier::judge`, says whether it may go, by the
merge with **the follower's** forward extremities.

## What two Synapses do

Synapse 1.167.1 was run in our place.

| Case | What happens |
|---|---|
| A late message, beside a ban by a moderator who has been demoted since | It arrives, and lifts the ban |
| The same, with its parents purged | It is missing until that user's next message, which lifts the ban |
| A leave whose parents are purged | It does not arrive |
| A message behind a purged gap | It gets 200, and arrives only with the next one |

So arriving is merging. Where the merge would reset an entry that none of our users can send again, we leave the event undelivered, and count it.
`message-of-a-plain-user-arrives-although-its-merge-would-lift-a-ban` shows that limit.

## The options

| Option | Result |
|---|---|
| A dummy event by one of our users | Of the four scenarios about a muted user, a reader, a reader's leave and a late dummy, none held |
| A dummy event on the old parents, or a second leave | They delivered, and lifted bans. They were undone |
| A deep dummy event across a gap | It undid a join, a ban and an invite (`deep_dummies.py`) |
| A carrier, if the merge changes only the event's own entry | All four held in a prototype. By reading, it lets a late change of name undo a kick of that same user, and holds back an event for good whose branch has another undelivered entry |
| A carrier, if each entry that changes was replaced on the event's branch, or loses to the event and is no stricter | All four held. But the later events follow the first one in, so a message before that change of name still undid the kick |
| **The same, judged also at the end of the event's branch** | All four hold, and so does `carrier-undoes-no-kick` with and without that message |

A carrier leaves Synapse one warning, and a row each in `events`, `rejections` and `event_to_state_groups`. It is no forward extremity, and no client sees it.
The prototype also held on Synapse with workers and PostgreSQL.

`get_missing_events` answers a carrier with its one parent. With the usual ten ancestors, Synapse would take back messages that it has purged. The table for that
has each follower's four newest carriers, in the room's memory. A restart loses it, and the next repeat gets a new carrier.

The crossing of a gap had a dummy event of its own, which merged any branch with an undelivered state event without judging it. The carrier has replaced that too.

## Sending bans again first

If the merge would lift only bans, our highest user [sends them again](bugs/events-whose-parents-synapse-had-purged-never-arrived.md#if-that-merge-would-lift-a-ban), but only those in force here. That is so after a crossing.
Without a gap our own present has already merged both branches, and has lost the ban too. Renewing what the follower's extremities have would deliver an administrator's message in that case as well, where the dummy event
used to deliver it and lift the ban. It was not built: any follower chooses the extremities that it names, so a demoted moderator's server could have our user sign a backdated ban. That message now waits for the next one, as on Synapse.

## Behind a gap

If the follower's extremities have no state here, nothing tells what the merge would do, so no carrier goes. Such an event used to be given up after two hours.
Now the tries behind a gap do not count. Nothing about that is stored: the list of owed events is, and three tries after a restart the gap is found again.

[Refusing such messages](bugs/a-stuck-resident-s-message-lifted-a-ban.md#an-event-that-synapse-dropped) let a plain member silence our users, since any member can make Synapse build on a gap.
Waiting could do the same by filling the list, which takes 4,096 events. So once it is half full, other servers' events are given up as before. If our own fill it, the later
ones wait in the room's log.

## A witness without a user

Synapse names its extremities only in a template for a joined user. So a witness without a user could judge no carrier, never noticed a gap, and gave its members' events up after two hours, with no alert.
A witness with a user carried them, and kept them behind a gap. `forwarded_events.py` has the four cases.

The gap is now one of two *holds*, during which tries do not count. The other is a follower that gives none of our users a template, while it is owed events that we have taken from other servers.
Our own users' events get no such hold, since that refusal means that the follower has their sender out of the room.

| Other option | Why not |
|---|---|
| Ask for the template of a made-up user's join | It works only in public rooms, so the hold would be needed anyway |
| Judge by the follower's newest events that we hold | They need not be its extremities, and a wrong guess lifts a ban |
| Have the witness join by itself | Nobody has asked for that event |

## A backlog that outgrows the list

A follower's list has 4,096 places, and any member can cause a hold. So the first version gave up other servers' events after two hours once the list was half full, and lost acknowledged events.

| Option | Result |
|---|---|
| Never give up | A member fills the list, and our users' events wait in the log although the follower would take them |
| Stop reading other servers' events at half of the list | Ours pass, but one member's dropped events hold back every other member's |
| Keep the rows on disk, and only a part in memory | The table has no limit |
| **Shelve them** | Chosen |

During a hold, another server's event that is lacking and has 2,048 before it leaves the list. The follower's row keeps the first and the last such event, and that stretch of the log is read again once the list has room.
The oldest events stay on the list, since they are the parents of the rest. Events of that stretch which had arrived are sent once more. A withdrawal puts the whole stretch back on the list first, as it does with unread events.
