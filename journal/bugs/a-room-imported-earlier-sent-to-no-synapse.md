# A room that an earlier version had imported still sent to no Synapse

**How it showed.** After an upgrade in place, our user's acknowledged message in such a room never reached Synapse.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only a room with a note [looks for its Matrix servers](an-imported-room-sent-to-no-synapse.md), and earlier
versions made none. Nothing in their files says how a room's events had come.

**Fix.** At the first start on a folder, every room in it gets the note. A row in `server.db` then says that this is done.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `a_room_that_an_earlier_version_has_imported_finds_its_matrix_servers`.

**Cost.** A new table, `older rooms noted`. After the upgrade, each older room in which we have had a user costs what an
imported one does: a request to each of its servers, at most 64 a second, and more while any of them is gone.
