# Junk in gossip was relayed to every resident, and charged to nobody

**How it showed.** A member gossiped one old event again and again, each time with unsigned key documents. In 40 s that cost each of three
residents over 60 seconds of processor time.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The documents were parsed before any budget was asked. A message was relayed as it came if its events were accepted, even when
none was new.

**Fix.** A neighbour pays for a message's bytes and for its documents before they are parsed. Out of budget its messages are not read, and a
minute past that its link is cut. A message is relayed only if it brings a new event, and has at most one small document for each event.

**Test.** `exhausting::gossip_is_relayed_only_if_it_is_new_and_lean` and `exhausting::a_neighbour_pays_for_the_key_documents_in_its_gossip`.

**Cost.** A server no longer relays an event that it had already pulled. The first event of a server whose document lists more than about
seven keys spreads by comparing.
