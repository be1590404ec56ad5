# A member without power could still have messages refused, if an honest moderator's bans arrived late or looked older

**How it showed.** In a large room, members claimed a backlog, and one sent 600 messages a second to a moderator's Matrix server alone. That server took 150 ms for each page of history, and its honest moderator kept banning.
From 29 seconds after the first ban had resolved, the resident answered every message with 429, for 20 seconds and more. Two of seven mixes of rate and delay did that.
So did a flood to the resident itself, with a moderator whose clock was a minute behind. Five seconds behind did not.
That broke the times of [promises 1 and 2](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing was lost and no answer was wrong.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Only bans count that are stamped no later than the first one's arrival](a-flood-made-a-heal-of-honest-bans.md). But a ban arrives only when its ancestors have, so a flood below it delays that,
and the bans made meanwhile are a true backlog. A slow clock stamps new bans as if they were.

**Fix.** It had the root of [a hostile moderator's backlog](a-moderator-s-backlog-stops-messages.md), and went with it: nothing is refused during a heal.

**Test.** The same as there.

**Cost.** The same floods now [keep those bans unmerged](a-slow-backlog-keeps-bans-unmerged.md).
