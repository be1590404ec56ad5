# A slow clock gives a stranger the room of a lost name

**How it shows.** Ada joins a closed room. Her server loses its disk, and its replacement starts with a clock that is five minutes behind. Whoever registers her name within
five minutes of that join gets into the room and reads it. An invite that she had not answered does the same.

**Found by.** A model that tested clocks.

**Cause.** A new account's probation compares each event's `origin_server_ts` with the time of the registration. Under a slow clock, the last events before the loss seem newer than the account.

**Fix.** Such an account has a random tag, and the server puts that into each membership that the account sends, and into each invite that a local user sends it.
The rule is `protocol::lost_names`. A date can still lock an account or take something from it, and no longer gives it anything.

| The account may use | if |
|---|---|
| a room | the name's first join there has the tag |
| an invite | it has the tag, or it reached this server after the registration. The account lists the invites that were open then, and its join names the others |
| a power | its event is deeper than a tagged membership, or is by the sender of the account's own invite, or by the account itself. In an upgraded room the first power levels count once the predecessor has cleared the account |

**Cost.** A power that a room gives between the registration and the join, without an invite by the same user, has to be given again. Other servers can see from the tag that this one has lost or moved its data.
If a moderator redacts an account's first join before this server has looked at it, that room stays closed to the account until the operator gives its name back.

**What remains.** An account that an earlier version has made has no tag, and goes by dates. Under a slow clock a stranger keeps the name, and is only kept out of its rooms.
The last two ways to a power rest on somebody's judgement of the name: a slow clock lets a power from just before the loss through if its giver invites the name again, or gave it in an upgrade.

**What was weighed.**

| Option | Why it is not enough |
|---|---|
| Date the account no earlier than the newest time known from before the loss | A server that has lost its whole disk knows none |
| Count a membership as older if it is dated in the future, or later than the one that replaces it | The stranger only has to wait until the clock has passed that date |
| Compare with the time of the account's first request about each room | The stranger can first make a request that fails |
| Take the time from the room's other servers | Any room could then lock an account for good, and a clock that has been corrected since hides its error |
| Record each membership that this server signs for the account, and count any other as older | The record has to be durable and copied before the event leaves, in six places that sign. And a second loss would take records of events that the rooms still have. The tag is that record, kept in the event itself |
| Count only powers that were given after the join | Every direct chat gives its power before the invite, and in room version 12 that cannot be given again |

**Test.** The table tests in `protocol/src/lost_names/`, the scenarios `slow-clock-gives-no-stranger-the-room-of-a-lost-name`, `…-invite-…` and `…-power-…`, and `new-account-uses-what-it-is-given-after-a-loss`.
