# A member's made-up ancestors kept a server from asking for real ones

**How it showed.** One member left 4,200 messages waiting on A, each for a parent that it had made up. Then a client posted an event to A whose parent B held as rejected. A minute later it was still not resolvable. With 100 such messages it resolves within two seconds.
With 5,000 on each of three residents, a chain of 4,500 joins that was scattered over them was far from resolved after 90 seconds, where it takes 12.
That broke [promise 1](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing was lost and no answer was wrong.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A request by ID names a random few of the missing events, so that those which nobody has cannot starve the rest. But `missing_to_ask` drew them from the first 4,096 alone, in an order that the earliest keep, also after a restart.
A member's allowance holds more than that. This hit the ancestors of events that a client had posted or a third server had delivered.
With that mended, it still took 38 to 75 seconds. One task asked all servers, and a Matrix server whose event had begun to wait was asked next, in place of a random one. So the member got nearly every turn.

**Fix.** The missing events are sorted by the deliverer and the origin of each event that they hold up. The operator's events, the deliverers, and all missing events get equal shares of
[the half of a request that is kept for others](a-resident-was-asked-only-for-what-it-lacked.md). Deliverers take turns, and so do the origins of each, since an honest server may pass a member's events on.
Residents and Matrix servers are asked side by side. To draw from all missing events alike would not do: one request in 66 would name the real one, and they are up to eight seconds apart.

**Test.** `made_up_ancestors_keep_no_real_one_out_of_a_request` in `crates/server/tests/floods.rs`, and `converging::a_resident_is_asked_for_an_ancestor_although_a_member_keeps_leaving_events_waiting`.

**Cost.** Each request looks at every waiting event once. While events wait in a room with both kinds of server, there are up to twice as many requests.
A host with many server names in the room gets a turn for each, which thins out other deliverers' turns, but not the operator's or the asked server's.
