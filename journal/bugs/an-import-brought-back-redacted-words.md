# After an export and an import, redacted words came back

**How it showed.** A server had obeyed a redaction that was concurrent with its sender's kick, and another had ignored it. The first was upgraded by export and import. It then fetched the whole copy from the other, and served it.

**Found by.** A tester of the operator's tools.

**Cause.** An export carries no judgements. The imported room judged by descent, as one that has caught up does, and ignored the redaction.

**Fix.** An export does show the outcome: the target is redacted. So an import obeys a redaction whose target the file has only redacted, as far as the redaction's own `auth_events` allow.
That needs no new format, and so holds for the exports of earlier versions too.

**Test.** `redacting::an_export_and_an_import_keep_what_was_erased_and_what_was_not`.

**Cost.** If the exporting server had ignored a former moderator's redaction, and was also still seeking the content of that very target, the importing one obeys it.

## Still open

A tester of this fix has shown that cost: after an import, a banned moderator's redaction is obeyed, and the whole copy is not served when it comes. This fix has caused that, and stays, since it keeps erased words from coming back.
No further fix was tried. An export would have to say which redactions were obeyed.

`import-obeys-no-redaction-that-was-ignored` in `tools/known-issues/erasures.py` is expected to fail.
