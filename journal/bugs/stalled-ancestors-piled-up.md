# A member without power made a resident grow by 15 MB a second

**How it showed.** A Matrix member answered every other request for ancestors, and stalled the rest in bodies of 8 MB. The resident grew by 670 MB in 45 seconds.

**Found by.** A tester of [the fix for an endless line](an-endless-line-hid-real-ancestors.md), which had caused it.

**Cause.** Each answer began a new task for that server. The task that it replaced went on waiting for its own answer.

**Fix.** No task begins for a server that has one, or while eight are running.

**Test.** `endless_lines::a_member_that_answers_every_other_request_has_few_waiting_for_it`.

**Cost.** While eight other servers keep delivering, a ninth is asked only in the turns of the loop.
