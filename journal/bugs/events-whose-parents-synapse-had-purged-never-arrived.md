# Events whose parents Synapse had purged never arrived

**How it showed.** While Synapse was down we sent 14 messages and a ban. It went on and purged before it heard from us, and got none of the 15.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Synapse fetches no parents for a pushed event that is less deep than its purge. Only the crossing of a gap cited such events, and only the last of them.

**Fix.** [A carrier](../carrier.md) fetches such an event in. The rest of this page is about the dummy events that it has replaced.

A dummy event cited the oldest event that a follower had dropped three times, if that follower has built deeper. Synapse fetches it as a parent, and takes the later ones as they are repeated.

**Test.** The scenario `events-whose-parents-synapse-has-purged-arrive`, and `roomstate-lab interop --only under-load`.

**Cost.** Synapse fetches up to nine purged ancestors with it. A follower that shows nothing can cause one dummy event for each of our events.

## If that merge would lift a ban

The event is not cited if its merge would change the state. We had written that either the ban or the delivery is lost. A model that read that argument saw a third way.

**Fix.** If the merge would lift only bans, up to 64, our highest user sends them again, and then the merge changes nothing. A ban is renewed only if its signature was checked and its sender could ban at our old event.
Otherwise the source of an assumed state could have our user make any ban.

**Test.** The scenario `message-arrives-although-its-merge-would-lift-a-ban`.

**Cost.** Bans under the name of a user who has not asked for them. Like any renewal, one wins against a concurrent unban from a higher user.

A model that read this fix suspected that a hostile source could use it. It could: it put a ban that had been lifted into its state, dropped a message, and our administrator signed that ban.
Now each state that we had on coming to a gap must have the ban, or allow it as one that is new: `source-has-no-lifted-ban-renewed`. We could not get a demoted moderator's backdated ban renewed even before, and `source-has-no-backdated-ban-renewed` keeps that so.
A source can still leave out an unban that lies within the gap.

**A limit.** If none of our users may ban, or the merge would reset anything else: `message-of-a-plain-user-arrives-although-its-merge-would-lift-a-ban`.
The event's parents are signed, Synapse merges whatever it puts in the timeline, and a new event would double the message. So either the entry or the delivery is lost.

## If Synapse's users only read, or ours have left

A model that tested the connectors found that nothing was cited in either case. We went by the depth of the follower's own events, and a dummy event needed a joined user.

**Fix.** The follower is asked for its forward extremities, whose depth counts too. A user who has left of its own accord sends the dummy event on the dropped event's parents, where it is still joined.
Synapse fetches those parents, and then takes the repeats. That also serves the leave itself, which nothing of that user's could cite.

**Test.** The scenarios `events-whose-parents-a-silent-synapse-has-purged-arrive` and `last-user-s-events-whose-parents-synapse-has-purged-arrive`.

**Cost.** One more request for each repeat of a dropped event. A user who has been removed or muted sends no dummy event. Synapse would hide its late messages anyway.

## If our users may not speak

We had written the same of a muted user, but Synapse takes such a user's memberships. A model that tested the connectors found that a change of name, and a reader's leave of a room for announcements, never arrived.

**What was undone.** A user who had been muted since sent the dummy event on the old parents, like one who has left. One who had left and could not speak there either left a second time, with the greater depth.
Both delivered, but [both lifted bans on Synapse](unasked-events-lifted-bans.md), which is worse.

**Fixed by the carrier,** which needs no user. The scenarios are `muted-user-s-events-whose-parents-synapse-has-purged-arrive` and `reader-s-leave-whose-parents-synapse-has-purged-arrives`.

It also serves a reader who stays: `reader-s-events-whose-parents-synapse-has-purged-arrive`. All that it may send is another join, and [a needless join undoes a concurrent kick](a-join-that-nobody-asked-for-undid-a-kick.md).
