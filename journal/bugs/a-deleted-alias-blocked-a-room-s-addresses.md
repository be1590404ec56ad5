# One deleted alias blocked every change of a room's addresses

**How it showed.** 400 `M_BAD_ALIAS`, for an alias that the request left as it was.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** All of our aliases in the content were checked. Malformed ones passed.

**Fix.** Only new ones are checked, as the specification says, and their form too.

**Test.** The scenario `dead-alias-blocks-no-change`.

**Cost.** None known. Other servers' aliases are still not looked up.
