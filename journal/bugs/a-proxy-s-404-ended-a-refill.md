# One 404 from a reverse proxy ended a refill without any of the copied rows

**How it showed.** The server became ready, and served a room again that it had deleted.

**Found by.** A model that tested the replicas.

**Cause.** Any 404 was taken for a release without those endpoints.

**Fix.** No answer but the rows counts. The last two releases have the endpoints.

**Test.** The scenario `proxy-s-404-ends-no-refill`.

**Cost.** A server no longer becomes ready beside a replica that is older than `3609784e` and lacks them.
