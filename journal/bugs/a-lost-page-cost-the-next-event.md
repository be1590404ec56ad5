# A lost page of a room's file also cost the intact events that cited it

**How it showed.** On a server without replicas one page was zeroed. With that page's events posted again, the next message still gave 404, and all later ones waited for it. If the page has an auth event, that goes for every event which cites it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A record names its parents by position, and only their own records had their IDs. An event cannot be put together without those.

**Fix.** A room's file lists its events' IDs a second time, in the table `stored ids`, and so on other pages. The repair takes the IDs from there. An older file gets the list when it is first opened. The repair also keeps the judgements of redactions after the damage, and drops the derived records after a gap in the log.

**Test.** `salvaging::a_lost_page_costs_only_its_own_events`, which used to allow for the further loss, and `a_lost_sector_costs_only_what_was_on_its_pages` in the store's `damage.rs`.

**Cost.** About 40 bytes an event on the disk, which each start reads once. Each commit writes one more row, usually on a page that it writes anyway.
