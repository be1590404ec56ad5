# After the repair of a room's file, retries made second events

**How it showed.** A replica's file was cut in half, or one bit flipped in a row of `transactions`. It repaired the file, and had all 1,000 messages back. Up to 389 of their retries then made a second event.

**Found by.** A tester of the operator's tools.

**Cause.** The repair kept the mark up to which events had been searched for transaction IDs, but not the rows that it stood for.

**Fix.** A repair leaves that mark out, so the next request with an ID lists all our events again.

**Test.** `retrying::a_transaction_id_holds_although_a_repair_has_lost_its_row`.

**Cost.** That request reads all of this server's events in the room, as it does after a lost disk.
