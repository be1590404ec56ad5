# A large file with its newest events first got 429 for ever

**How it showed.** Each retry of an import stopped at the line where `limits.parked_mib` was reached.

**Found by.** A model that tested the order of arrival.

**Cause.** The first full batch ended the request, so the create event was never read.

**Fix.** The request reads on, and answers 429 at its end. By then the room is held, and a retry parks nothing for want of it.

**Test.** The scenario `large-file-newest-first` in `tools/known-issues`.

**Cost.** Such a file is sent twice.
