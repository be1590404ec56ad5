# An upgraded server ignored `ROOMSTATE_PEERS`, and ran without replicas

**How it showed.** After the upgrade it acknowledged an event with `copies: 0`, which went with one disk.

**Found by.** A model that listed what the documents admit.

**Cause.** A variable that names no setting was passed over, since other tools may share the prefix. The renaming of `peers` made this one of those.

**Fix.** The server refuses it, as it does the old flag. It also refuses an unknown setting in one of its own sections, and a known one after a single underscore.

**What else was weighed.** Refusing every unknown name would stop servers that merely inherit another tool's variable, such as `ROOMSTATE_BIN`.

**Test.** `settings::tests::a_retired_or_mistyped_variable_is_refused_and_that_of_another_tool_is_not`, and the scenario `upgrade-keeps-the-replicas-of-the-old-variable`.

**Cost.** Such a variable stops the start. Other mistyped names outside any section are still passed over.
