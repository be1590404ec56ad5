# Small storms ended with servers that disagreed

**How it showed.** Storms of about 100 servers ended with up to 44 of them disagreeing with the offline resolution, in most runs.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The storm's, and not the servers'. It ended once the residents had equally many events for a second. A burst of joins leaves more forward extremities than a feed has
heads, and residents merge those after 3 to 9 quiet seconds. In a run whose records were kept, the states were read just as the first dummy event was sent, and the events were collected after it.

**Fix.** The storm waits until the residents have one state and the members a fresh one, for 30 seconds at most as before. It then also waits until the members have the
residents' heads, which it never required before, for the two minutes that are promised.

**Test.** The storm itself. The results (`results/fixes.md` at `2b2e0e85`) have its runs.

**Cost.** None.
