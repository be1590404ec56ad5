# Merges that came before their far parent, or before their key, got around the limit on waiting work

**How it showed.** In a room of 220,000 events a member sent 1,000 merges, and only then the event on an ancient parent that they all cite. A minute later most
were still waiting. Chains that were parked for a key, or fetched newest first, did the same.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge was measured by its resolved parents, so one whose far parent had not come counted as nothing. Parked events were never refused for their
work, and fetched ones counted only while they lacked no ancestor.

**Fix.** A merge that cannot be measured is acknowledged, or parked, only while its deliverer has room for a merge of the whole room. Further ones still wait,
so an honest server that is a few events ahead loses no time, but without an acknowledgement. The work of unacknowledged merges is added up for each deliverer
as they wake, and past eight seconds' worth the next is dropped. It is fetched again if anybody still has it, and the chain then goes on. Nothing that is
acknowledged is dropped.

**Test.** `exhausting::merges_that_come_before_their_far_parent_are_acknowledged_only_up_to_the_limit`, `merges_are_parked_only_up_to_the_limit` and
`fetched_merges_whose_far_parent_comes_last_go_on_only_while_somebody_has_them`.

**Cost.** In the largest rooms a server has one such merge acknowledged at a time. The others get 429, or are fetched later from a Matrix server. A long honest
backlog of large merges pauses for a request now and then. The rows of waiting and parked events have a new field each, which older versions pass over.

A member could still get around the limit [by letting the room grow first](a-room-grew-while-its-merges-waited.md).
