# A banned server got a user back into a closed room through a resident that was fetching the history

**How it showed.** It sent a backdated invite and join to a newcomer. They resolved there once the history had come, spread to the other residents, and the
banned server read new messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A room with part of its history took pushed events from anybody, and dropped them later only if their server had never had a user. While that part
ended before the ban, the server even counted as being in the room.

**Fix.** Until a room is whole, it takes no new state event that is pushed or gossiped to it, except by a replica. They are pulled later, or fetched from the
Matrix server that sent them. A room with assumptions is excepted, since it may never be whole.

**Test.** `reading::a_server_that_lacks_the_history_takes_no_join_from_one_that_may_be_banned`.

**Cost.** A server that is becoming a resident gets state events from after its join a little later. A roomstate server that pushes one to it gets 503.
