# Members without power could have a resident refuse all messages, by using an honest moderator's bans

**How it showed.** In a large room, three members claimed to resident A that they had a backlog, and a fourth sent a fork of 14,000 messages. Resident B merged that fork, and its honest moderator banned 25 spammers
and then one a second. From the 29th second on, A answered every message with 429. Whoever supplies the spammers can repeat that at will.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The [wait for a slow heal](merging-at-the-deadline-made-a-slow-heal-collapse.md) asked for restrictions in force, because only moderators can make those. But it took any that were unmerged,
and a claimed backlog keeps a resident off the branch on which they are being made.

**Fix.** A backlog was made before it arrives. So only restrictions count whose timestamp is no later than the arrival of the first. An honest moderator's new bans neither begin the wait nor prolong it, [unless they arrive late or its clock is behind](a-flood-delays-honest-bans-into-a-heal.md).

**Test.** `a_flood_makes_no_heal_of_the_bans_that_a_moderator_sends_meanwhile` in `crates/protocol/src/parents/tests.rs`.

**Cost.** Bans from a server whose clock is ahead may not count, and then a slow heal is merged in parts. [A moderator can still backdate its own](a-moderator-s-backlog-stops-messages.md).
