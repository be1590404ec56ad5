# A stranger could have rejected events stored in a room that had assumptions or was being joined

**How it showed.** A room had an assumption. A server without a user sent a chain of 50 messages that began in the gap. When the gap closed, 49 were stored as rejected, and were in the export. A banned server could do the same. No state changed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Such a room acknowledged anybody's waiting events, since the sender might have joined in the gap. An acknowledged event [is kept while another cites it](a-relayed-event-was-dropped-although-cited.md), and the stranger cited its own.

**Fix.** An assumption does say who has joined in the gap. So only a server with a joined user in the assumed current state gets that benefit, and any other is a stranger. A room that is being joined refuses
a stranger with a retry hint. A stranger's own waiting join also keeps its place in the ledger when it has an assumed answer, so it still expires.
Counting citations by their deliverer was tried first. It dropped acknowledged events that a member had built on.

**Test.** `assuming::an_assumption_lets_neither_a_stranger_nor_a_banned_server_store_anything` and `reading::a_server_that_lacks_the_history_keeps_no_message_of_a_stranger`.

**Cost.** Messages that are pushed to a room while it is being joined come later, by a retry or a fetch, unless the part of the history that has come shows their sender. In a room with assumptions, a server that has joined in a
further gap is refused until that gap is bridged too. The first delivery from outside the room has the assumed states worked out, which a question used to do.
