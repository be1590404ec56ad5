# A chain of ancient merges kept an admin's bans from the other residents

**How it showed.** Members without power left 640 joins on ancient parents, and kept another resident busy with merges. The admin's ban of a moderator reached that resident after 76 seconds in a room of 100,000, and all later bans waited too. It had taken 0.4 s.

**Found by.** A tester of [the fix](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md) that caused it.

**Cause.** The ban was built on 30 dummy events, each of which waits for a turn of its own at every other resident.

**Fix.** No dummy event follows one whose merge is costly or large.

**Test.** `crowds::a_ban_of_a_moderator_waits_for_one_ancient_merge_at_most`.

**Cost.** Such a ban still waits for one turn elsewhere. If more than 19 ancient branches lack the moderator's bans, those are undone at the later merge.
