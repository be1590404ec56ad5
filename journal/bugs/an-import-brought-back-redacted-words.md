# After an export and an import, redacted words came back

**How it showed.** A server had obeyed a redaction that was concurrent with its sender's kick, and another had ignored it. The first was upgraded by export and import. It then fetched the whole copy from the other, and served it.

**Found by.** A tester of the operator's tools.

**Cause.** An export carries no judgements. The imported room judged by descent, as one that has caught up does, and ignored the redaction.

**Fix.** An export does show the outcome: the target is redacted. So an import obeys a redaction whose target the file has only redacted, as far as the redaction's own `auth_events` allow.
That needs no new format, and so holds for the exports of earlier versions too.

That caused a bug, which a tester showed: a target is also redacted while its server is still seeking its content. A banned moderator's redaction of it was then obeyed after the import.
So an export now marks a redaction that its server has ignored, if no whole copy of the target shows that, and the import ignores it too.

**Test.** In `redacting`: `an_export_and_an_import_keep_what_was_erased_and_what_was_not` and `an_import_obeys_no_redaction_that_was_ignored_while_its_target_lacked_its_content`.

**Cost.** Such a line has `unsigned["org.roomstate.ignored"]`, which earlier versions pass over. An export with `after` does not repeat the line if a replica has had that redaction obeyed since.

## What remains

An earlier version's export has no marks. Two of its servers, of which one has obeyed the redaction and the other has ignored it and lacks the content, export the same lines. So no import can be right for both, and ours keeps the words erased.
Upgrade before you export. `import-of-an-old-export-obeys-no-ignored-redaction` in `tools/known-issues/erasures.py` shows this stated limit.

Two ways around that argument were weighed. To refuse such a file would refuse every export in which an obeyed redaction has crossed its sender's removal, and the refused file has no more words than the import would keep.
To hide the target, and show it once some server offers it whole, is the first bug again: a server that ignored the redaction always has that copy.
