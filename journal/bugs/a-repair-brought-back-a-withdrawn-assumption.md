# A repair brought back a withdrawn assumption, although the withdrawal was intact

**How it showed.** An assumption was withdrawn, and then one frame of a write-ahead log lost a sector. After the repair the server had the assumption again. That happened with the log of `server.db` and with the room's. Where an assumption had been replaced, the old one came back and stayed, although a replica had the new one.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A repair reads the earlier versions of a damaged commit's pages, so a row can be older than its version, which is on another page. A row that was there won against the record of its deletion. An old value under the newest version kept the replica's copy out. And an assumption in the room's file was copied back to `server.db` even if it was marked there as withdrawn.

**Fix.** The repair goes from the oldest page to the newest, and carries out each remembered deletion as it meets it. It lowers the version of each salvaged assumption and invite by one, so that a replica's copy wins. An assumption that `server.db` has as withdrawn is not taken from the room's file. If the damage has destroyed the record of the deletion itself and there is no replica, the row still comes back, under a known loss: it cannot be told from a row that had moved to the lost page.

**Test.** In the store's `damage.rs`: `a_repair_brings_back_no_row_whose_deletion_is_on_an_intact_page` and `a_replica_s_copy_replaces_a_value_that_a_repair_has_brought_back`. `refilling::an_assumption_stays_withdrawn_although_the_room_s_file_has_it_again`.

**Cost.** A room's file that is brought back after the room was deleted comes without the assumptions that the deletion withdrew.
