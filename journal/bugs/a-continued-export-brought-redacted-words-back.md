# The import of a continued export served redacted words again

**How it showed.** In a room of version 10, one export had a message whole. It was redacted, and so was its redaction. After an import of that export and its continuation, the words were served for good.

**Found by.** A model that tested the operator's tools.

**Cause.** Such a redaction names no target. The export [marks it](a-move-forgot-the-target-of-a-redacted-redaction.md), but no signature covers a mark, so an import erases no whole event for one.

**Fix.** That continuation gets 400, which asks for a whole export, as after a refill.

Obeying the mark beside a redacted copy of the target would have let whoever supplies one part of a file erase any event of the others.

**Test.** The scenario `continued-export-keeps-the-target-of-a-redacted-redaction-erased`.

**Cost.** One whole export for each such case, and a pass over the obeyed redactions of an older room. A redaction that is redacted while the transfer runs is not noticed.
