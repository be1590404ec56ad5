# A caller over QUIC could have its requests counted against another's address

**How it showed.** A connection whose packets came from a second address was served under that address at once. A forged source would thus use up an honest
server's budget and places.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Each request took the connection's present address. QUIC follows a move before the new address has answered.

**Fix.** Requests count against the address that the handshake has proven.

**Test.** `a_quic_connection_that_moves_keeps_the_address_of_its_handshake`, in `federation/tests/wire.rs`.

**Cost.** None.
