# A state reset looked like a ban that a restart had forgotten

**How it showed.** Half a second after a restart of 40 seconds, a resident had a user as joined who had been banned. It took that user's message, and let it read 350 others.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seed 8106 and `--pace 3 --set limits.room_queue=2`.

**Cause.** It is no fault of the server's. The ban was made beyond a partition, while on the other side a moderator lifted an earlier ban and the user joined.
The resolution applies the ban first, since its sender has more power, and then that unban and that join. The server's log shows that it pulled the ban, reported the state reset, and only then served the room.
The offline resolver accepts both of the user's messages, which descend from the ban. The room's history was `shared`, so a joined user may read all of it.

**Fix.** None. The judge takes a user's newest membership among an event's ancestors for its membership there, which a reset makes untrue. It was left as strict as it is.
