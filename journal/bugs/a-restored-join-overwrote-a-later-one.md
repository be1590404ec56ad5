# A restored backup's join overwrote the later one that a replica had

**How it showed.** After its backup a member became a resident, or its user was banned and another joined. After the restore it reported the old join for good, and gave that to its replica too.

**Found by.** A tester of the operator's tools.

**Cause.** When a newer row came back, the join that had been loaded from the old disk was stored again, under a new version. That join could also store a change of its own, such as its user's ban, before the replica was heard.

**Fix.** The newer row ends the older join and is taken up in its place. The older one's membership and state files go if the join is another, or has become a resident's.
A join that was loaded stores nothing until the replicas are heard.

**Test.** `handing_back::a_promotion_outlasts_the_restore_of_a_member_s_backup` and `a_later_join_outlasts_a_restore_although_the_earlier_one_learns_of_its_ban_first`.

**Cost.** Until a server has heard its replicas, `GET …/join` gets 503, and its joins reach no further stage.
