# A pushed knock and its withdrawal behind a far leave get 503 for as long as the room is quiet

**How it showed.** A user left on a parent that was 1,100 events old. Its server pushed a knock and its withdrawal in one transaction. Every retry for 130 seconds
got 503, also after a restart. In a run in which a local user spoke and the server was restarted, a later retry succeeded. Nothing is acknowledged, so nothing is lost.

**Cause.** By reading: the knock is refused until the leave is merged, and nothing merges it in a quiet room. The withdrawal then lacks its parent, and
[a stranger's leave brings no ancestors](a-knock-brought-a-backdated-join.md).

**Fix.** None has been tried yet. Servers usually knock by `send_knock`.

**Test.** `knock-and-withdrawal-behind-a-far-leave-are-taken`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
