# A move obeyed a redaction that the server had ignored

**How it showed.** A demoted moderator redacted a message and was promoted again. After an export and an import the message was erased.

**Found by.** A model that tested the operator's tools.

**Cause.** An export marked an ignored redaction only if its target lacked content. The others were judged again, by the newest state.

**Fix.** An export gives the judgement of every redaction whose erased target does not show it. No signature covers such a mark, so the import lets none erase an event of the file.

**Test.** The scenario `move-keeps-an-ignored-redaction-ignored` in `tools/known-issues`.

**Cost.** More lines of an export have a field in `unsigned`.
