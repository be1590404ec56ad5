# An event lay for 33 seconds in the inbox of a Synapse with the module

**How it showed.** Twice in `roomstate-lab module --only speed`, and both times in the Synapse with the module. The harness was changed to wait for the inbox's lock, and the cause was left open.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It is a race in Synapse 1.167 itself. A process lets only one task at a time ask for a room's inbox lock, and turns any other away. The handler of a new event can be that one,
and be waiting for the database to say that the lock is still held. If the task that holds it ends its event just then, finds the new one and asks for the lock again, it is turned away.
Each leaves the event to the other, until the sweep that runs once a minute.

**Fix.** None is needed here. The module touches neither the inbox nor its lock, and the harness's wait is right.

**Test.** By hand, with two Synapses without the module. In one, the answer of `Lock.is_still_valid` was delayed by a second, as a busy database might. The second of two messages then lay in its inbox for 60 seconds.
That happened in the first try with pairs of messages, and in none of ten with three at a time. Without the delay it never did. The two original cases left no trace, so that they were this race is an inference.

**Cost.** None.
