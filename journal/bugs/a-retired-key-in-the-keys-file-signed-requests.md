# A retired key in the `keys` file signed requests

**How it showed.** That file had a published key document, and its `old_verify_keys` read the room.

**Found by.** A model that tested the operator's tools.

**Cause.** Reading the file dropped the difference.

**Fix.** Such keys are noted as retired, and count only for earlier events. A file of bare keys still cannot say so.

**Test.** The scenario `retired-key-of-a-pinned-document-signs-no-request`.

**Cost.** None.
