# A Matrix server got no events while the one resident that knew of it was down

**How it showed.** A Matrix server joined through A. Its join reached B, but A's list of followers did not, and A went down. B sent it nothing, until A was back or the server sent an event.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Nothing in a join says what its server runs, so that travels apart from the join. A resident that had heard nothing took the server for one that runs roomstate.

**Fix.** Having heard nothing now means not knowing. A resident notes each server whose join another has brought, and asks that other what it runs. The answer is `unsure` until that one
knows. If it is gone, or stays unsure, the resident greets the new server itself. So only the neighbours of a silent resident greet, where greeting by all would cost a room of 4,000
servers 16 million transactions. The notes are in the room's file, with how far its log has been searched, so a restart loses none.

Sending the fact along with the join was rejected. A join also comes by ID, as a replica's copy and as the ancestor of something else, and each way would need it.

**Test.** `matrix_servers::a_follower_is_found_although_the_resident_that_took_its_join_is_gone`. That answers spare the greeting is shown by
`a_newcomer_is_not_greeted_if_the_resident_that_brought_its_join_knows_what_it_runs`.

**Cost.** A new endpoint and a new table, both `newcomers`. While joins arrive, a resident makes one request every 2 seconds to each server that has brought some. An earlier version
does not answer it, so the servers whose joins it brings are greeted.
