# An export that was continued after a lost disk silently lacked events

**How it showed.** `export?from=N` was offered as the way to carry on. A refilled server has its events in its replica's order, so neither part had a message that it held.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A bare position says nothing about which events lie before it.

**Fix.** An export has the header `Roomstate-Next`, with its length and a hash of its IDs. `?after=` carries on from that, and is refused if the room no longer begins with those events. `from` needs `partial=true`.

**Test.** `salvaging::an_export_is_continued_only_while_it_still_begins_the_room`.

**Cost.** A change of the local API. An export begins with a pass over the room's IDs in memory.
