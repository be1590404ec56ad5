# A resident that does not hold a ban yet takes the banned server's backdated join, and passes it on

**How it showed.** C was down while A banned B and closed the room. C came back, heard from B first, and took a second user's join. A took that from C, and B read on.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** To C, B was in the room. It is the same for a server that has lost the ban with its disk.

**Fix.** A join gives no right to read if it is concurrent with the rule that closed the room, no other server has invited its user, and its server had been removed and had no joined user by then.
That is the second rule below, for removed servers only. An honest B [stays out too](a-removal-that-own-events-undid-stayed.md), as it already did without a C. The argument below stands only for a second name.

The state cannot be mended. While A is silent, C sees the same whether B was banned or not. If it was not, C must take B's events and build on them within some time, or one
vanished server would stop a room. A must then take them too, or two honest servers differ for good. The second user shows in the state and can be banned, and
an ACL keeps the server out whatever resolves.

**What was tried against that.** The state cannot be helped, but what B reads might be.

- *A join that passes over its server's ban gives no right to read.* B may read its ban, so it can join on top of it, before the rule that closed the room. Or it uses a second name. We ran that: a server that had never been in the room
  joined through C in a partition, set a display name, and read A's later message after the heal. It was an unchanged, honest server.
- *No join gives that right unless the closing rule descends from it.* That would keep B out, among roomstate servers. But the run above is then both runs at once. If its newcomer is honest, it has a verified join that
  the resolution upholds, and is owed the room's events. If it is B, it is owed none. No wait tells them apart, and whatever the honest one could do to be let in, B can do too.
- *C takes a join only once every moderator's server has it.* C cannot tell an A that is slow from one that is gone, so one vanished or hostile moderator would end all joins for good.

A join that C cannot resolve at once is another matter, and [is closed](a-waiting-join-outlasts-a-ban.md).

**Test.** `resident-that-has-missed-a-ban-lets-nobody-back-in`, in `tools/known-issues`.

**Cost.** A new user of a server that was once removed needs a kick and an invite, if its join has crossed the closing of the room.
