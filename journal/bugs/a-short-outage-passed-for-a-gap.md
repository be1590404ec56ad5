# Ten seconds without the source made an assumption where there was no gap

**How it showed.** Synapse's proxy gave 502 for nine seconds as a catch-up began. All events came, and the room had no certificates.

**Found by.** A model that followed the leads of earlier checks.

**Cause.** That nothing had come during the patience counted as a gap, although no request had been answered.

**Fix.** Before a crossing the source must answer one more request for the missing events, and that must bring nothing.

**Test.** The scenario `short-outage-is-no-gap` in `tools/known-issues`.

**Cost.** Two more requests for each crossing.
