# A contact kept a room partial with one spoilt signature

**How it showed.** The contact sent an event with a parent in a gap, and then that parent with a bad signature. After 100 s the room was partial, with a banned user as joined.

**Found by.** A model that tested the Synapse module.

**Cause.** The witnesses were asked through Synapse's function, which asks nobody about an event whose last pull has failed.

**Fix.** The module fetches the proven state itself, and hands it to Synapse only to be resolved.

**Test.** The scenario `liar-cannot-keep-a-room-partial`.

**Cost.** None.
