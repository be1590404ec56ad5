# After its last user had left a world-readable room, a member's pages lacked messages

**How it showed.** The `shared` messages from before the join were gone from the pages, which ended as if complete.

**Found by.** A model that tested the clients and connectors.

**Cause.** Residents took that server for an onlooker, which gets those redacted. A server that has left any other room gets them whole.

**Fix.** It has both rights.

**Test.** `former-member-reads-a-readable-room-whole` in `tools/known-issues`.

**Cost.** A search for that server's removal for each such message.
