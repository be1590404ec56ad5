# A large file's wrong pointer was found only after the start, and a wrong free list never

**How it showed.** A file of over 64 MiB opened without an error although a bit had flipped in a child pointer, in a leaf's count of records, or in the list of free pages. The first two hide records, which pass for removed ones until the background check gets there. The third lets a later write take a page that is in use.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** SQLite's check of the structure was left out for such a file, to make the start quicker.

**Fix.** Every file gets that check before it is used. Only the checksums of a large file's records are left to the background, and each is checked when it is read.

**Test.** `a_wrong_child_pointer_cell_count_or_free_page_in_a_large_file_is_found_at_once` in the store's `damage.rs`.

**Cost.** A start reads the whole file. That took a second of processor time for each GiB on a file of 500,000 records, so about 1.2 s more for the largest room if it is in the page cache, and as long as the disk needs if it is not.
