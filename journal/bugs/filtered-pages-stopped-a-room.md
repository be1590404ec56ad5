# A few filtered pages stopped a room for everybody

**How it showed.** After 500 large messages, twelve requests for a page whose filter found nothing kept another user's send waiting for over 20 seconds.

**Found by.** A model that tested the client API.

**Cause.** Each of a page's up to 128 steps read and judged all recent events again, and one user could queue a thousand pages.

**Fix.** A job keeps the recent events that it has judged, and doubles them as it goes backwards. A page takes one of its user's four turns, as syncs and lists do.

**Test.** The scenario `filtered-pages-do-not-stop-the-room`.

**Cost.** None known. One page can still read 2,048 events in one job.
