# After a new join, a resident's pages left messages out

**How it showed.** The server had got five messages without content while it was out of the room. Pages lacked them, and `/sync`
gave them 8 s later, newest first.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** Their content was asked for only in the next round.

**Fix.** A page first has residents asked for lacking content, once for each event and for two seconds at most. Late events come
oldest first.

**Test.** `tools/known-issues`: `returning-resident-omits-no-message`.

**Cost.** One more job for each page.

**Not taken.** 503 while content is lacking: anybody who relays a blank copy could then stop all pages.
