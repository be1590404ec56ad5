# An honest server's origin note made a notary's forgery verify under the true keys

**How it showed.** A room's notary forged power levels from an honest server's user, under a false key. That server listed them in
its note, and `roomstate verify` accepted them with true keys alone.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The note covered every event whose sender is on this server.

**Fix.** It covers only events whose signature holds under the key that signs the note. Retired keys do not count, since they may
have been stolen.

**Test.** `notaries::our_note_covers_no_event_that_a_notary_has_forged_in_our_name`.

**Cost.** The first note after a start checks one signature for each of our events. Events under an earlier key carry their own
signatures in a certificate, 64 bytes each.
