# After a move, a room without notaries took new events under a retired key

**How it showed.** The server had heard of the change of key, and dropped such events until its rooms were exported and imported.

**Found by.** A model that tested the operator's tools.

**Cause.** `GET /keys` is a bare list of keys. Only the documents of a room's notaries said which are retired.

**Fix.** A room's documents end with an unsigned one for each key of its servers that we know to be retired, and `import` stores those. They only drop pushed events, and not while a fetched document lets that key sign requests, since an import may be anybody's export.

**What else was weighed.** A date in `GET /keys` would break the programs that read it.

**Test.** The scenarios `move-forgets-no-retirement` and `move-forgets-no-retirement-without-notaries`.

**Cost.** One table, which earlier versions pass over.
