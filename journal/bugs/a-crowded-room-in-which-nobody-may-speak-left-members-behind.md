# In a room where no resident's user may send messages, members never caught up with a burst of joins

**How it showed.** 40 users joined on one parent in a room with `events_default: 50`, and it fell quiet. The member kept another state than the
residents, and said `unmerged`.

**Cause.** A feed has 19 heads, and only a dummy event merged the rest. That needs the power to send messages.

**Fix.** None: this is **still open**, also where the feeder and all witnesses are mirrors without any user. It ends when anybody speaks.

A resident's user can always repeat its own join, and for a while one did. That was taken out, since [it undid kicks](a-join-that-nobody-asked-for-undid-a-kick.md).
Two more ways were worked through and not built. With more heads in a feed, the member would no longer know the state before its own next event, which can
cite only 20, and a witness resolves 64 at most. And if members merged, a feeder could make them send by claiming `unmerged`, and hundreds would make a crowd of their own.

**Test.** The scenarios `member-catches-up-where-no-resident-may-send` and `member-catches-up-where-no-resident-has-a-user`, which are expected to fail.

**Cost.** None.
