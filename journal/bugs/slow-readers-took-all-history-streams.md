# Slow readers could keep all streams of histories, and names could keep a witness's one place for readers

**How it showed.** In the code that decides, eight names at one address took all 16 streams of the largest room, and nobody else got one while they kept
reading. At a witness in demand, an honest reader that had waited its minute lost the place to the next hostile name at once.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Streams were limited for each name, and gave way only when they stalled. A reader's place had no least stay, and every name that had waited could
take it.

**Fix.** When all streams are taken, one gives way that has had the 20 minutes of a check, or else one of the address that has most. Readers wait by address and
go in order, and a place can be taken only after it has been held for a minute.

**Test.** `slow_readers_give_way_if_their_address_has_many_places_or_their_time_is_over` and
`names_that_take_turns_leave_another_reader_a_whole_stay_at_a_witness_in_demand` in `protocol`.

**Cost.** One of several honest streams to one address is broken off if all are taken and another address asks. A reader waits a minute for each address before
it.
