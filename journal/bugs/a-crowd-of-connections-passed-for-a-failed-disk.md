# A crowd of connections made the server exit with "storage failure"

**How it showed.** With 1,024 descriptors, waves of 1,100 clients came while rooms were made and deleted. The server exited within seconds.

**Found by.** A model that tested overload.

**Cause.** The listeners could take every descriptor, and any error in adding or deleting a room's files counted as a failed disk. The look for twelve spare descriptors could itself take the last ones.

**Fix.** The system hands out the lowest free descriptor, so its number shows how full the table is. Callers keep none in the last eighth, and wait meanwhile. Rooms and our own connections keep none in the last sixteenth. Each listener has a few connections in any case. A lack of descriptors in adding or deleting a room is a 429.

**Test.** The scenario `crowd-of-clients-stops-no-server`.

**Cost.** An eighth fewer connections under a given limit.

**What failed.** Holding all listeners to a fixed quarter was not built: a server with few rooms and many clients would have lost most of its connections.
