# An acknowledged parked event was dropped when its key came

**How it showed.** A member's message waited for a new key. The member was kicked, or the room was being refilled, and then the key came. The message gave 404.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The door judged the deliverer anew at the release. The release then deleted the event whatever the door had said, even if that was to try again.

**Fix.** No stranger's event is ever parked, so one that was pushed is released as a member's. After a refusal with a retry hint the event stays parked, and is offered again after a growing pause.

**Test.** `keeping::a_parked_event_outlasts_the_kick_of_its_sender`.

**Cost.** A banned server can still bring in what it had parked, which its allowance bounds.
