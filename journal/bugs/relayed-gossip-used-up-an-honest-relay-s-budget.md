# Gossip that was costly to read used up the budget for all of a neighbour's events

**How it showed.** After a neighbour had gossiped messages with many key documents, its next transaction got 429. Pulls from it stop in the same way.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Reading gossip was charged in full to the neighbour's one budget, and by name alone. A message is relayed as it came, with old events and small
documents, so a few hostile names could put an honest relay into debt at all its neighbours, and its bans would wait.

**Fix.** Reading gossip has a budget of its own, by name and by address. Past it, events spread by comparing.

**Test.** `exhausting::costly_gossip_from_a_neighbour_holds_up_none_of_its_other_events`.

**Cost.** A neighbour may cost a second budget of the same rate.
