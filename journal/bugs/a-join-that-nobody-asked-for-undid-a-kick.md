# A resident undid its user's kick with a join that nobody had asked for

**How it showed.** In a partition, a moderator kicked B's user from a public room in which that user could not send messages. Another member sent B 40
sibling events, and asked it to witness a feed. After the heal the user was in the room again.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [To merge a crowd of forward extremities](a-crowded-room-in-which-nobody-may-speak-left-members-behind.md), B had repeated that user's join. State resolution
applies a kick first, and then lets any concurrent join pass in a public room, whatever its time. A later join wins over the user's own leave too.

**Fix.** Residents no longer repeat joins. The bug that this brings back is the lesser one: a member is behind until somebody speaks, and says so.

**Test.** `member_timelines::a_resident_that_may_not_send_messages_leaves_a_crowd_unmerged_and_undoes_no_kick`.

**Cost.** That bug came back, and has since been narrowed in another way.
