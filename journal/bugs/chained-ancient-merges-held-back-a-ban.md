# A chain of ancient merges kept an admin's bans from the other residents

**How it showed.** Members without power left 640 joins on ancient parents, and kept another resident busy with merges. The admin's ban of a moderator reached that resident after 76 seconds in a room of 100,000, and all later bans waited too. It had taken 0.4 s.

**Found by.** A tester of [the fix](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md) that caused it.

**Cause.** The ban was built on 30 dummy events, each of which waits for a turn of its own at every other resident.

**Fix.** No dummy event follows one whose merge is costly, or has a parent that is 8,192 entries or more from the present.
At first none followed any large merge. A tester found that 500 joins side by side make one, so that banning a moderator beside them undid its bans.

**Test.** `crowds::a_ban_of_a_moderator_waits_for_one_ancient_merge_at_most`, `a_ban_of_a_moderator_waits_for_one_merge_of_distant_states_at_most`, and the 1,500 joins of
`a_resident_s_user_who_takes_a_moderator_s_power_in_a_crowd_undoes_no_ban`.

**Cost.** Such a ban still waits for one turn elsewhere. The branches that are left after it, near ones too, undo the moderator's bans at the later merge.

Nearer branches still make a chain. With 1,600 joins on parents between 1,100 and 7,600 entries back, and eight addresses that kept the other resident busy, the ban reached it after 8 to 12 seconds.
Ending the chain after 16 large merges that resemble no kept one was tried. It sent 33 to 41 dummy events in place of 85, and the ban took 11 seconds all the same, so it would have lost bans for nothing.
