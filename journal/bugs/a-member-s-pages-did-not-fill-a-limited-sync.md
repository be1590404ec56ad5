# On a member, the pages between two syncs left messages out

**How it showed.** After a short cut, three acknowledged messages were in no sync and no page. After a gap in the feed, 473 of 600
were.

**Found by.** A model that tested the client API. A model that held a record of all clients under faults against the promises.

**Cause.** Pages ended at the first event that was older than their goal, and dropped all other branches. The sync that passed a
gap did not say `limited`.

**Fix.** `view/member/pages.rs` ends each branch by itself. A stored event is judged by when it arrived, and any other by whether
the goal's heads lead to it. A span says `limited` while a gap is open.

**Test.** `tools/known-issues`: `member-s-pages-fill-a-limited-sync`, `client-can-fill-a-members-gap`.

**Cost.** Pages through a gap ask the witnesses. A gap's events may come twice, each time after `limited`.

**Not taken.** Holding the stream back while a gap is open, which can stop it for good.
