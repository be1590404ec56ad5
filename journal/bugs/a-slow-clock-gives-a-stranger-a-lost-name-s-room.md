# A slow clock gives a stranger the room of a lost name

**How it shows.** Ada joins a closed room. Her server loses its disk, and its replacement starts with a clock that is five minutes behind. Whoever registers her name within
five minutes of that join gets into the room and reads it. An invite that she had not answered does the same.

**Found by.** A model that tested clocks.

**Cause.** A new account's probation compares each event's `origin_server_ts` with the time of the registration. Under a slow clock, the last events before the loss seem newer than the account.

**State.** It is open. It needs a clock that is behind by more than the time from the event to the registration, and [the operator's guide](../../docs/operators/clients.md#after-a-lost-disk) says to check the clock first.

**What was weighed.** None of these was built.

| Option | Why it is not enough |
|---|---|
| Date the account no earlier than the newest time known from before the loss | A server that has lost its whole disk knows none |
| Count a membership as older if it is dated in the future, or later than the one that replaces it | The stranger only has to wait until the clock has passed that date |
| Compare with the time of the account's first request about each room | The stranger can first make a request that fails |
| Take the time from the room's other servers | Any room could then lock an account for good, and a clock that has been corrected since hides its error |
| Record each membership that this server signs for the account, and count any other as older | This is the rule without clocks, and the one to build. The record has to be durable and copied before the event leaves, wherever a membership is signed: in a join, a handshake, a room's creation, and a send on a resident or a member. One that is missed locks an honest account. Invites and powers need rules of their own, since other servers sign them |

**Test.** The scenarios `slow-clock-gives-no-stranger-the-room-of-a-lost-name` and `slow-clock-gives-no-stranger-the-invite-of-a-lost-name`, which are expected to fail.
