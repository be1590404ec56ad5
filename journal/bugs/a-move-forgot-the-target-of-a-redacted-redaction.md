# A move forgot the target of a redaction that was itself redacted

**How it showed.** In a room of version 10, the imported server fetched the erased words from a resident that had been down, and served them.

**Found by.** A model that tested the operator's tools.

**Cause.** Such a redaction names no target, so the export had no trace of the judgement.

**Fix.** The export gives the target in `unsigned`. No signature covers that, so the import obeys it only if the file does not have the target whole.

**Test.** `redacting::moves::every_judgement_survives_two_exports`.

**Cost.** None. Earlier versions pass over the mark.
