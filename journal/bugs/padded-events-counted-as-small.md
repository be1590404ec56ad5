# Events that were padded outside their content counted as small

**How it showed.** One delivery kept a thousand refused events with 60 KB in `hashes` each, under a limit of 8 MiB.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** That limit, the queues and the price of checking went by the length of the content.

**Fix.** They go by the size of the whole copy.

**Test.** `padding_outside_the_content_counts_towards_what_is_kept` in `crates/node/src/rooms/live/door/dropped.rs`.

**Cost.** None.
