# Making a room world-readable published its whole private past

**How it showed.** An invite-only room with `shared` history became `world_readable`. A server that had never been in it got the
earlier messages whole.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The present visibility gave such a server the same access as a member, and only `invited` and `joined` hid a message.

**Fix.** Such a server has an access of its own, `Access::WorldReadable`, under which a message is whole only if the room was
world-readable at that message, or the server was joined. Pulls and feeds ask `sees_all_messages` before they take their
shortcuts.

**Test.** `reading::a_room_that_becomes_world_readable_keeps_its_earlier_messages_from_strangers`.

**Cost.** A server that is not in a world-readable room gets no gossip link, which would show it every event whole, and so gets
new events only by pulling. Each message that it reads costs a look at that message's state.
