# Events whose parents Synapse had purged never arrived

**How it showed.** While Synapse was down we sent 14 messages and a ban. It went on and purged before it heard from us, and got none of the 15.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Synapse fetches no parents for a pushed event that is less deep than its purge. Only the crossing of a gap cited such events, and only the last of them.

**Fix.** A dummy event cites the oldest event that a follower has dropped three times, if that follower has built deeper. Synapse fetches it as a parent, and takes the later ones as they are repeated.

**Test.** The scenario `events-whose-parents-synapse-has-purged-arrive`, and `roomstate-lab interop --only under-load`.

**Cost.** Synapse fetches up to nine purged ancestors with it. A follower that shows nothing can cause one dummy event for each of our events.

**Still open.** The event is not cited if that merge would change the state: `message-arrives-although-its-merge-would-lift-a-ban`. Its parents are signed, Synapse merges whatever it puts in the timeline, and a new event would double the message. So either the ban or the delivery is lost.
