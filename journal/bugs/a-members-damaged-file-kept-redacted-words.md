# After damage to a member's database, a redaction left its words on the disk

**How it showed.** A bit flipped in a member's `server.db`, and the loss was accepted. A message from before was then redacted, and its words stayed in `damaged/`.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** The member cleaned its disk only after it had erased a target in its timeline, and after damage that timeline is empty. Nor did it look again if the loss was
accepted after the redaction.

**Fix.** Every redaction that it obeys has it clean its disk. It stores that it has obeyed one, and removes the damaged copy as soon as the loss is accepted too.

**Test.** `member_safety::a_member_s_damaged_database_goes_once_its_loss_is_accepted_and_a_redaction_is_obeyed`.

**Cost.** A redaction of an event that the member never had now costs a checkpoint of its database too.
