# Imports judged obeyed redactions anew, and showed the words again

**How it showed.** After a move, clients got a redacted invite's reason again, if its redaction had crossed a kick or was itself redacted. A continued export did the same to a message, and so did a whole one that was given to `POST /import`.

**Found by.** A model that tested the operator's tools.

**Cause.** An export showed an obeyed redaction only by its stripped target. An invite is never stripped, and an earlier part has the target whole. `POST /import` read no marks at all.

**Fix.** An export marks every obeyed redaction, and both imports obey that as far as the redaction's own `auth_events` reach. A target that only the mark names still loses no content.
Posted marks are stored, since their redactions may wait for a key or an ancestor.

**Test.** The five scenarios in `tools/known-issues/imported_redactions.py`.

**Cost.** Whoever supplies one part of a file can have a signed redaction obeyed that the exporter had ignored. Within one file, stripping its target already did that. A posted export of an earlier version has too few marks, so give that to `roomstate import`.
