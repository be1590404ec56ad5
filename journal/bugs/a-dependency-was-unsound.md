# The version of `lru` in use was unsound

**How it showed.** `Cargo.lock` had `lru` 0.16.4, which RUSTSEC-2026-0253 names. No failure was seen.

**Found by.** A model that compared the lock file with the RustSec advisories.

**Cause.** `cargo deny` had never been run against the advisories.

**Fix.** `lru` is at least 0.18.2.

**Test.** None. The requirement in `Cargo.toml` rules the old versions out.

**Cost.** None.
