# A retired key still serves a thief who has a server in the room

**How it shows.** A server replaces its stolen key. The thief signs a new message with the old one, cites that in a message of its own, and both enter the room. With a notary's old key, it vouches for a new key of any server.

**Found by.** The documents listed it.

**Cause.** A retired key still counts for events, and no notary key is ever removed.

**Why it is open.** By reasoning, and nothing was built. An honest event from before the retirement can arrive at any later time, and the thief can give its own the same date and parents. Servers also hear of a retirement at different times.
So one that refuses such an event splits from one that has taken it. Only a revocation that is part of the room's history could be judged alike everywhere, and Synapse would not obey that.

**Test.** `retired-key-signs-no-event-for-a-thief-in-the-room` and `notary-s-retired-key-vouches-for-no-key` are expected to fail.
