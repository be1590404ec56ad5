# One member can still leave minutes of work waiting

**How it showed.** In a room in which 40,000 users had each joined four times, a member sent merges of 19 old states until it was refused. A minute later 25 were still waiting.
In another, its 6,000 messages with one parent each waited for an auth event while the room grew by 100,000 entries, and the server restarted. A minute after that event, 1,935 were.
Honest events do not wait for these, but residents' current states differ until all have them.

**Cause.** A merge's work is estimated from the sizes of its parents' states, so states of one size count as the least. An event with one parent is estimated only when it arrives.

**Fix.** None so far, and no code was tried. Counting every large merge as the whole room would let a resident take an honest heal's merges only one at a time, and a
true measure costs as much as the merge. The second kind can be acknowledged while the room is still small, and what is acknowledged is never dropped. So recalling an old state would have to become cheap.

**Test.** `merges-of-states-of-one-size-are-limited` and `events-whose-parents-grow-old-while-they-wait-are-limited` in `tools/known-issues`, which are expected to fail.

**Cost.** None.
