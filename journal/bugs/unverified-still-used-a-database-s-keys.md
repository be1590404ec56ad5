# `--unverified` still used a database's keys

**How it showed.** A server had another key under its old ID, and its earlier events were called forged.

**Found by.** A model that tested the offline commands.

**Cause.** The stored keys were always used.

**Fix.** With that option they are not.

**Test.** The scenario `unverified-does-without-keys`.

**Cost.** With it, no forged event in a database is noticed, unless `--keys` has its key.
