# Any member of a room of version 6 to 10 could make its export useless

**How it showed.** It sent an event whose content hash left out its `origin`. Importing the export reported a wrong signature, and nothing
after that event resolved.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The import dropped fields until the hash matched. `origin` survives redaction, so that made another event.

**Fix.** A line that is a usable copy as it stands is taken so. The shortened reading is taken if it has the same ID, if the line's
`event_id` names it, or if the signature holds for it alone.

**Test.** `odd_inputs::an_event_whose_hash_leaves_out_its_origin_is_read_as_it_was_signed`.

**Cost.** Without keys and without an `event_id`, an `origin` that an exporter has added before version 11 is no longer dropped.
