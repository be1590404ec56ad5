# A notary's retired key vouched for any server once an import had brought it

**How it showed.** A folder was made by `import --keys`, with a notary's old key among them. Whoever had that key stapled a document for a member's name to its
requests, and read a private room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A notary's key counted unless a stored document said that it was retired. An import has no documents, and since the key was known, none was fetched.

**Fix.** A notary's key counts only if a document lists it, or the operator's `keys` file or approval does. Otherwise the notary's own document is fetched
first.

**Test.** `a_notary_s_key_that_only_an_import_has_brought_vouches_for_nothing`, in `federation/tests/wire.rs`.

**Cost.** After an import, the first notarised key needs the notary to answer once.
