# Two key documents of one server could be saved under one name, so that a key was lost at a restart

**How it showed.** It was found by reading. A key ID that spelt out another document's list of keys gave the same name, and the newer
document replaced the older.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The name joined IDs and keys with `=` and `,`, which an ID may hold.

**Fix.** `=` is escaped in IDs. Usual names stay as they are.

**Test.** `documents_with_other_keys_have_other_names` in `federation/src/keyring/archive.rs`.

**Cost.** None.
