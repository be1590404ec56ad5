# The generator: two million events that are accepted, without a resolver

**The problem.** The benchmarks need a room of two million accepted events. Each event must cite the right
`auth_events`, or it is rejected and so is all that cites it. That takes the state at its parents. Asking our own
resolver would make the test data agree with the resolver's bugs, and would cost the 90 s that resolving the room takes.

**The decision.** The generator follows a model in which it never has to resolve. A server sees every event up to some
recent one: the newest for 70% of events, and up to 48 back for the rest. That prefix is extended until it holds what
the new event depends on (the sender's and target's memberships, the server's own last event). So concurrent events
touch different entries, and "the latest wins" predicts the resolution. Now and then one server builds a few events on
an old prefix. A quarter of all events are merges: 576,860 of 2,216,895.

The partition is where the model cannot know. Bans cross the sides, and the moderator may have been demoted on
the other. So the generator
leaves alone, after the heal, every user whom another user has touched. Power levels come from
one administrator a side, both at 100, so the later event wins.

**The result.** `roomstate-lab bench intake --scale 1` finds 0 rejected events in version 12 (seed 1) and version 10
(seed 2). That is a limit too: this room tests no rejection, and its small forks almost never fight over one
entry. The hostile rooms do that.

**Speed.** An event holds its parents' IDs, so hashing is sequential, but signatures are outside the ID. One
thread hashes a batch while the others sign the last. `roomstate-lab generate --scale 1` took 13.4 s, and 91
CPU-seconds, on 32 cores. Nothing else was tried.

**Choices that move the figures.**

- 25,000 state events on each side give a *full* conflicted set of 80,707, since the entries that they replace
  conflict as well. The "50,000 conflicts" of the benchmark are that merge.
- There is one message for every ten state events. A real room has far more. Messages add no trie work, but each
  costs about 150 bytes of memory, so a talkative room will not fit in 700 MiB.
- The busiest hundredth of the users make a sixth of the changes. The largest server has a third of the users.
- The two administrators never change their profiles. If they did, more merges would have a conflicted subgraph
  that runs along the power levels.
