# On a new machine, one start without the right key hid the loss of the whole disk

**How it showed.** The first start failed on an unreadable copy of the key, or came before the key was back. The next was ready without a loss, gave an empty backup, and let a stranger register a lost name. So did a start beside the `.unused` mark of another key.

**Found by.** A model that tested the operator's tools.

**Cause.** The folder was judged once, before the key was read. The mark named no key.

**Fix.** A key outside the folder must be readable before the folder is touched. A used key that comes to a folder without rooms or joins is a loss too, unless the last key has appointed it. The mark names its key.

**What else was weighed.** Taking every key without a mark for used would make each first start with a key from Synapse a loss.

**Test.** The scenarios `failed-start-hides-no-lost-machine`, `start-before-the-key-is-back-hides-no-lost-machine` and `another-key-s-mark-hides-no-lost-machine`.

**Cost.** None. A key that another program has made still shows nothing by itself.
