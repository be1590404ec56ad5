# One member could leave minutes of work waiting, with messages whose parents grew old while they waited

**How it showed.** A member's 6,000 messages with one parent each waited for an auth event while the room grew by 100,000 entries, and the server restarted. A minute after that event, 1,935 were still waiting.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** An event with one parent was estimated only when it arrived, and counted as nothing unless that parent was old already. By its turn each needed another old state.

**Fix.** Every event that lacks an ancestor or a key counts as at least one old state, in a room of any size. So an address has 512 of them acknowledged at most, and about 60 in the largest room.
Further ones wait without an acknowledgement and are charged the time that they really take. After eight seconds of that they are dropped, and fetched again from whoever still has them.

**Test.** `exhausting::events_with_one_parent_are_acknowledged_or_parked_only_up_to_the_limit`.

**Cost.** A server that pushes more than that behind a gap or a missing key gets 429, or is asked for those events later. A waiting event's row has a new field, which older versions pass over.
