# An event that was acknowledged while a room could not tell who is in it was dropped later

**How it showed.** In a room that is being joined, or has assumptions, any server may leave events that wait, and `send` acknowledges them. Once its parent had come, an accepted event gave 404, because its deliverer had no user in the room. So did a removed server's rejected event, although its accepted child waited for it.

**Cause.** The deliverer was judged a second time when the event woke.

**Fix.** An acknowledged event is dropped only if it is rejected, and not even then if it is cited and its deliverer has ever had a user in the room. A server that never had one still cannot have rejected events stored by citing them itself, since anybody could then fill the disk. Such an event is fetched again from a server in the room that builds on it.

**Test.** `keeping::what_an_outsider_was_told_is_saved_is_not_judged_by_its_deliverer_again`.

**Cost.** In such a room a stranger can relay accepted events, which their own server could have delivered too.
