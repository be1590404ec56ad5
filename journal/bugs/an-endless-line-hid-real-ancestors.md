# A member that served an endless line kept real ancestors from being asked for

**How it showed.** A member without power pushed a message whose parent was unknown, and answered each request after a second, with the next message of its line. An honest Matrix server's message, whose parent the server had missed,
was still not resolvable 70 seconds later. A member that spoke roomstate's API did the same to the ancestors that residents held. Nothing was lost and no answer was wrong.

**Found by.** A tester of the fix for [made-up ancestors](made-up-ancestors-hide-real-ones.md).

**Cause.** `keep_asking` stayed with one server for as long as each answer had a new event.

**Fix.** A server that has brought something new is asked on by a task of its own, and the loop goes on to others. At most eight such tasks run for residents, and as many for Matrix servers, [one for each server](stalled-ancestors-piled-up.md).
To end a server's turn after some seconds would lose the one honest holder of a long gap among the many that lack it.

**Test.** `endless_lines::a_member_with_an_endless_line_keeps_no_other_from_being_asked`.

**Cost.** While such a task runs, the loop does not back off, so there are about two more requests a second, which may fetch a page twice. A slow server [still held the loop up](a-silent-member-holds-up-other-gaps.md), which has been mended.
