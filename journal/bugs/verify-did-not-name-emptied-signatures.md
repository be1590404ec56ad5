# `verify` did not name emptied signatures as unchecked

**How it showed.** An answer whose event had no signatures passed without that remark.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** The field was named only if it differed from the certificate's copy, which has none.

**Fix.** It is named whenever either copy has it.

**Test.** The scenario `verify-names-emptied-signatures`.

**Cost.** None.
