# One message from a stuck resident lifted a ban on Synapse

**How it showed.** While a resident was down, a moderator banned a user and was demoted, and an invite was redacted. The resident could not get past that invite. Its user's next message, on the old parents, made Synapse merge, and the ban lost.

**Found by.** A model that held the documented limits against the promises.

**Cause.** A stuck resident offered no parents to others, but still used them itself. [We had chosen that](../old-parents.md), so that nobody could silence it.

**Fix.** No event is made or saved while a server that the operator chose has shown events that do not resolve here. A send first waits up to five seconds for them. One table in `crates/node/src/rooms/outdated.rs` says which doubt stops which act. A leave or a ban on old parents does the same harm, so neither is exempt.

**Test.** The scenario `stuck-resident-s-message-resets-nothing-on-synapse` in `tools/known-issues`. `stuck::a_resident_makes_no_event_of_any_kind_until_it_has_what_its_matrix_contact_has_sent`.

**Cost.** Whoever can make the chosen server build on a gap, which any member can, stops our users' sends in that room until the operator names it in `assume.from`.

**Still open.** In a room that Synapse has joined through us, nobody is chosen, and the message still lifts the ban: `message-resets-nothing-on-a-synapse-that-joined-through-us`. Citing only Synapse's forward extremities would keep the ban, but nobody here could judge that event.
