# A kicked and demoted moderator erased other users' messages

**How it showed.** The user sent its join and 20 redactions together, and all 20 messages were erased. The other way round, the retry of a redaction that had been made got 403 once its sender was demoted.

**Found by.** A model that tested the client API. The retry was found by a model that checked a record of all clients against the promises.

**Cause.** The power to redact was checked in the reader's state, which for a former member is that of its kick, and before the search for the transaction. The join came between that check and the event, which every server obeys because it comes from its target's server.

**Fix.** The client API only looks up whose event it is. The power is [a condition of the draft](a-kick-beside-a-ban-lifted-it.md), judged by the power levels that the redaction cites.

**Test.** `clients::writing::each_write_is_judged_by_what_it_cites_on_a_resident` and `…_on_a_member`, and the scenarios `kicked-and-demoted-moderator-erases-nothing` and `retried-redaction-gets-its-event`.

**Cost.** None known.
