# An event that was acknowledged while a room could not tell who is in it was dropped later

**How it showed.** In a room that is being joined, or has assumptions, any server may leave events that wait, and `send` acknowledges them. Once its parent had come, an accepted event gave 404, because its deliverer had no user in the room. So did a removed server's rejected event, although its accepted child waited for it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The deliverer was judged a second time when the event woke.

**Fix.** An acknowledged event is dropped only if it is rejected, and not even then if it is cited. [A later fix](a-relayed-event-was-dropped-although-cited.md) took out an exception for servers that never had a user in the room.

**Test.** `keeping::what_an_outsider_was_told_is_saved_is_not_judged_by_its_deliverer_again`.

**Cost.** In such a room a stranger can relay accepted events, which their own server could have delivered too.
