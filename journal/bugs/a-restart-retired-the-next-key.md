# A restart in the middle of a change of key retired the new key

**How it showed.** A server restarted between the guide's `roomstate key --replacing --add-to` and its `mv`. It published the next key as retired, and other servers refused that key for good.

**Found by.** A tester of the operator's tools.

**Cause.** A server takes every other key of its name in its keys file for an earlier one, and the command had put the next key there.

**Fix.** With `--replacing`, `--add-to` adds the replaced key. The guide adds the new one once it is in place.

**Test.** `succession::a_restart_before_the_new_key_is_in_place_does_not_retire_it`.

**Cost.** One more command in a change of key, and `--add-to` has another meaning beside `--replacing`.
