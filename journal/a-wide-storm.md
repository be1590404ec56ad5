# A storm that shows a witness's load

## The problem

Among 500 machines the popular witnesses were overloaded for minutes, and no storm on one machine had shown it. Lists of nine let everybody avoid a busy witness,
only first messages were timed, and nothing counted requests.

## Decisions

**Real processes, and no light stand-ins.** A stand-in asks what its author expects a feeder to ask. The collapses that this storm then found came from what nobody had expected:
feeders gave up their questions and asked again. The price is width. 64 residents with 192 members take about twelve cores, and 128 with 384 saturate 32.

**The joins come first, and members talk afterwards.** A newcomer's question and a feeder's used the same route, so a counter in the server would have had to tell them apart.
With no joins in the measured stretches, the existing counts by route are enough, and the storm runs on the old protocol unchanged.

**Both the questions asked and the answers are reported.** A server counts no request whose asker has hung up. In the first overloaded run of checked moves, the busiest witness
answered only 13 questions a second, which met the target. But feeders had asked 103 a second, all witnesses together had answered 35 of them, and no message reached a member until the traffic had ended.

**The lead is found, and not planned.** Nobody elects it, so the storm kills the witness that has asked most questions in the calm.

**Signals limit a witness's processor time.** Control groups would be more exact, but need rights on the machine.

## What failed

- With 200 proxies in a process, 256 servers ran out of file descriptors. A wide storm has 48.
- A newcomer whose contacts were all across the partition gave up, as in other storms, and its user's messages then counted as unacknowledged. Here it tries until the heal.
- The old protocol's growth hardly shows at these sizes, since its feeders slowed their rounds up to 64 of them. On a busy machine, the busiest witness answered 60 questions a second with 22 feeders, and 78 with 34.
- A limit of 15% of a core showed nothing with an unoptimised build, where any resident needed 17%. Choose a limit above `cpu_of_median_resident`.
