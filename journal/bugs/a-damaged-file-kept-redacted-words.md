# A redaction left its words in `damaged/`

**How it showed.** A room's file was set aside, and the loss was accepted. A message from before was then redacted, and its words
stayed in the damaged file.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Nothing removed that file but the deletion of its room.

**Fix.** The file is removed once its loss is accepted and its room has obeyed a redaction. Until both hold it stays, since it may
have the only copy of an event. A member removes a damaged `server.db` in the same way when it erases.

**Test.** `redacting::a_damaged_file_goes_once_its_loss_is_accepted_and_a_redaction_is_obeyed`.

**Cost.** An operator who wants such a file must copy it before accepting the loss.

On a member that [did not work at first](a-members-damaged-file-kept-redacted-words.md).
