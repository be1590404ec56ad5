# A member passed other servers' events on to a banned witness

**How it showed.** A member's acknowledged message had a parent that only banned servers held. The member sent that parent to all its witnesses, one of which had been banned long before.

**Found by.** A model that read the code.

**Cause.** Only a room's notaries had to show that they were in the room. The operator's witnesses were taken to be readers.

**Fix.** A witness gets such a branch only if it has signed the member's heads as fresh, or if the member's state proves that it has a joined user. If the branch itself may remove it, it gets no more than that removal at first. The member's own events still go to every witness that its operator has named.

**Test.** The scenario `member-passes-no-parents-on-to-a-banned-witness`. None shows a removal within the branch.

**Cost.** Two more requests for each witness that has not signed the heads. One without a user that has not signed them must get the branch from its replicas.
