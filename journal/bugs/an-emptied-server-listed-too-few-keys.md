# `GET /keys` gave a short list while an emptied server waited for its replicas

**How it showed.** It gave 200 without the approved and the learnt keys. The guide saves that answer as a keys file.

**Found by.** A model that tested the replicas.

**Cause.** The route did not ask whether the records were back.

**Fix.** It does.

**Test.** `tools/known-issues`: `emptied-server-gives-no-short-list-of-keys`.

**Cost.** None.
