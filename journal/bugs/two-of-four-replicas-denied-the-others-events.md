# Two of four replicas that were cut off together denied the others' events

**How it showed.** One pair acknowledged a ban and a new room. The other gave 404 for both, for as long as the cut lasted.

**Found by.** A model that tested the replicas.

**Cause.** Only a server that no replica answered counted as cut off.

**Fix.** Once more than `copies` replicas have been silent for `replica_silence_ms`, the gate turns each denial of an event or a room into 503. That ends when they are back and enough have handed over, or with `accept-loss`.

**What else was weighed.** Refusing the present too, as a lone replica does, would stop two healthy servers whenever two others die, and both sides of an even cut. They can acknowledge, so they go on as the two sides of any partition do.

**Test.** The scenario `half-of-four-replicas-denies-nothing`.

**Cost.** While two of four are down, a mistyped ID gets 503, and so does a client in a room that it is not in. In the first 30 seconds of a cut the 404 remains.
