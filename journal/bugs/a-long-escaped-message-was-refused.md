# A message of 44 KB in Russian was refused as too large

**How it showed.** matrix-nio got 413 for a message that is within the limit on events.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** A request could have twice the size of an event, and Python writes each such letter in six bytes.

**Fix.** It can have six times that size.

**Test.** The scenario `long-russian-message-is-sent`.

**Cost.** None known.
