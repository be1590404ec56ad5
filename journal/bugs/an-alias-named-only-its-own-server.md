# An alias named only its own server

**How it showed.** Once a room's founder had left, each join by its alias got 502.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** The list of servers was always this one alone.

**Fix.** It has up to eight of the room's other servers too.

**Test.** The scenario `alias-outlasts-its-server-s-users`.

**Cost.** Looking an alias up loads its room, and waits up to three seconds for that.
