# One witness of two lifted a ban in Synapse

**How it showed.** With `threshold: 2` and an honest contact, the witness that was asked first left a ban out of the state at a gap. The room was counted as verified.

**Found by.** A model that tested the Synapse module.

**Cause.** The module took one witness's unsigned `state_ids` for the state at a missing parent.

**Fix.** `threshold` witnesses sign the state after that parent, as they do for the join. One witness's list is only a hint, which must have the signed hash. `proven_states.py` fetches and stores a proven state for both. Witnesses are no longer added to the servers that Synapse believes.

**What failed.** The first version passed its scenario only because the room stayed partial. The witnesses' proxy closed each connection, and Synapse repeats no request that has a timeout. The module now repeats those, and the scenario demands a whole room.

**Test.** The scenario `one-witness-of-two-drops-no-ban`.

**Cost.** One more round trip for each gap. With fewer than `threshold` witnesses in reach, such a room stays partial until they are back.
