# A member stayed out of a room in which one of its users had just joined

**How it showed.** A further user's join reached the room just after the witnesses had called the server out, for its last user's leave. The
user was joined, and the member answered 403 for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only a member that others had removed asked its witnesses again.

**Fix.** After a leave it asks too, for two minutes.

**Test.** `member_joins::a_member_goes_on_if_another_user_s_join_crosses_its_last_user_s_leave`.

**Cost.** Six questions to each witness after a leave, and after each restart.
