# A second import dropped a key that the first one's room needs

**How it showed.** Two keys files had different keys under one ID. The first room's certificate was then refused.

**Found by.** A model that tested the operator's tools.

**Cause.** An import replaced keys as the `keys` file does.

**Fix.** An import adds its keys. The `keys` file still replaces, so that an operator can correct a wrong key.

**Test.** The scenario `second-import-keeps-the-first-one-s-keys`.

**Cost.** None.
