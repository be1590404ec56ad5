# The inspector did not notice a database's wrong state

**How it showed.** It named the right topic without a remark, where `explain` exits with 1.

**Found by.** A model that tried to break the fixes to the offline commands.

**Cause.** The fix to `explain` was only in the command.

**Fix.** The page asks the same function.

**Test.** The scenario `inspector-sees-a-wrong-stored-state`.

**Cost.** Each explanation on a database compares all stored states.
