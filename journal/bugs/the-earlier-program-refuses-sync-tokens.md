# After a rollback, the earlier program refuses clients' sync tokens

**How it showed.** A client synced, the operator went back to 16bdcdfd, and that client's `/sync` got 400 until it began afresh.

**Found by.** A model that tested the clients.

**Cause.** A token names its user's newest rooms, so that [a server can take back those that went with its disk](a-client-kept-rooms-that-went-with-a-disk.md). The earlier program reads only two numbers and a flag.

**Fix.** None is possible without bringing that bug back. The rooms cannot be on the server, since they are needed just when its disk is gone. And the earlier program takes nothing that could carry them: only leading zeros and the case of eight hex digits are free, and one room ID has 256 bits.

**Test.** None any more. That program refuses a folder of store format 7, so such a rollback cannot happen, and its scenario is deleted.

**Cost.** After a rollback, each client has to sync afresh.

A model that had written none of this read the earlier parser, and agrees. Its page tokens have room after a dot, but `/sync` does not read `since` as one of those. The case of the digits gives 8 bits at most, and a count of leading zeros about 16 in a request of any usual length.
