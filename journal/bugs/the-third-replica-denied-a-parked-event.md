# The third replica denied a parked event

**How it showed.** Two replicas gave 409 for an event that lacked its key, and the third gave 404 for good.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** Parked events were fetched only when a replica's list of rooms had changed.

**Fix.** Parking an acknowledged event changes that list's version.

**Test.** The scenario `third-replica-denies-no-parked-event` in `tools/known-issues`.

**Cost.** Each such change has the replicas read the list and the parked events again when they next ask.
