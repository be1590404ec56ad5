# One lying resident made a member's `entries` endless

**How it showed.** It called every range too large, down to 31 bits. 300 pages gave none of nine entries.

**Found by.** A model that tested joins and members.

**Cause.** The member believed that claim whatever the size of the state.

**Fix.** If a range should have fewer than 256 entries, the claim counts only once `threshold` witnesses make it too.

**Test.** The scenario `entries-end-although-one-resident-halves-every-range` in `tools/known-issues`.

**Cost.** Ranges of very large events take further requests.
