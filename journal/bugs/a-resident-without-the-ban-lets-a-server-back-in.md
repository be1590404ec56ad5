# A resident that does not hold a ban yet takes the banned server's backdated join, and passes it on

**How it showed.** C was down while A banned B and closed the room. C came back, heard from B first, and took a second user's join. A took that from C, and B read on.

**Cause.** To C, B was in the room. It is the same for a server that has lost the ban with its disk.

**Fix.** None. While A is silent, C sees the same whether B was banned or not. If it was not, C must take B's events and build on them within some time, or one
vanished server would stop a room. A must then take them too, or two honest servers differ for good. The second user shows in the state and can be banned, and
an ACL keeps the server out whatever resolves.

**Test.** `resident-that-has-missed-a-ban-lets-nobody-back-in`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
