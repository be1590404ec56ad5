# With over 32 residents, a restored server waited for the operator although all were up

**How it showed.** A room with 34 residents never caught up after a restore.

**Found by.** A model that listed what the documents admit.

**Cause.** The list of known residents had 32 places, and one that is cut ends no loss.

**Fix.** It has 256. That moves the limit, and does not remove it.

**What else was weighed.** A list without a bound would cost that for each of thousands of newcomers in a storm, and one of so many is always gone.
A cut list could give way to all the servers that the state names. But a stranger who has filled the list could then hide the join of the one honest resident, and all that it holds.
With 4,096 places, a stranger's long names could have a room write a list of a megabyte 4,096 times, and an earlier replica would take 512 of them for all. The notes' sum of a room's events could show that nothing is lacking, but only in a room in which nobody has spoken since.

**Test.** The scenario `loss-beside-many-residents-needs-no-operator`. `loss-beside-over-256-residents-needs-no-operator` is expected to fail.

**Cost.** Each of those holds its room up for some fsyncs when it first comes.
