# A member that did not answer held up an honest Matrix server's gap

**How it showed.** A member left a message waiting, gave its parent as a redacted invite, and never answered the request for the state. An honest Matrix server's gap of one event was still open after 100 seconds.
A slow `backfill` and ten unanswered requests for single events did the same. Nothing was lost and no answer was wrong.

**Found by.** A tester of the fix for servers that have left a room.

**Cause.** `keep_asking` waited for the first turn of each server that it chose. By the timers that can take 300 seconds for a state, and 220 for pages. And it always chose the server that was named last, which a member can be again and again.

**Fix.** The loop waits for 8 seconds, and then leaves the turn to [that server's task](an-endless-line-hid-real-ancestors.md). If the server has a task already, or eight are running, the turn is dropped, so [no answers pile up](stalled-ancestors-piled-up.md).
After the server that was named last, another is drawn at random. A server whose state is being read is not asked for it again.

To give every turn a task at once would have eight honest servers send the same state.

**Test.** `endless_lines::a_member_that_is_slow_and_keeps_naming_itself_keeps_no_other_from_being_asked`.

**Cost.** A gap can still wait 8 seconds for each turn of a silent server. While events wait, each naming causes one more request. By reading, eight hostile names can still push an honest one off the list of those that are asked, until it sends another event.
