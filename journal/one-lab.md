# One fault scenario, and planted bugs that survive refactoring

**The problem.** `faults` and `simulate` had each their own clients, load, faults and ending: one on threads, one on tasks. They
had drifted apart, and each new fault had to be written twice. The lab also had four ways to start a process and two proxies.

**The decision.** There is one scenario, written as tasks against a `Testbed` of machines. What differed in numbers is a table,
`faults/profile.rs`. Where the two differed in kind, both now do both. `sandbox::loopback` has the one `Process` and the one proxy,
and `lab/src/api.rs` is the client of `faults`, `simulate` and `storm`. The benchmarks and the sandbox's `Resident` still use a
blocking client, and the overload its own sockets, because it must control every connection.

We considered running each client on a thread that blocks on its future, which would have kept the old timing on real processes.
But then nothing can be cancelled, and the scenario would need flags for every end. Tasks on 16 threads, with long checks in
`block_in_place`, were simpler. We did not build the other.

## Is it as strict?

After the change, `simulate --seed 1 --seeds 48` had 727 faults, 6,974 acknowledged events, 4,813 checked states and 96 joins. That is
15.1, 145, 100 and 2.0 a seed. The last campaign before it had 14.9, 152, 97 and 1.9. A seed took 0.56 CPU-seconds, against 0.62.
The planted bugs below are the better evidence.

## The server on default settings

Every server in the old scenario had replicas or notaries, so nothing noticed that a lone server stopped working when a stranger
left its room. We did not add a lone server to the others: its calls always succeed, so they would have diluted the limits on how many
of the others' calls must. It has its own user and its own faults, and a model that is just a list of acknowledged events.

Two of the old checks had to give way to the design. Rejected events are now compared only among replicas, since others are no longer
sent them. A newcomer may answer 403 in the posted room, whose history can undo its join.

## Planted bugs

`bugs.patch` named files and lines, and a rebuild that moves most files breaks all of it at once. Hooks in the server
would not go out of date, but would put code that loses events into the product. So each edit in `bugs.toml` now names a
piece of text that occurs once in the sources, mostly a function's signature. Moving code breaks nothing, a rename
breaks one line, and `run --check` finds that in a second, in CI.

`tools/planted-bugs/run --only-simulated --seeds 40`. The runs on real processes were not repeated.

| Planted bug | Seeds of 40 that notice | Of 100, before |
|---|---|---|
| an acknowledgement before the write | 7 | 26 |
| an acknowledgement without a copy | 20 | 52 |
| a stale cache after a late auth event | 4 | 31 |
| a guess at a missing ancestor | 36 | 91 |
| no witnesses needed | 0 at first, and then 13 of 100 | 9 |
| no catching up | 11 | 29 |
| a copy on every replica, where one would do | 14 | 34 |
| five needless seconds before it is caught up | 10 need more rounds of faults | 38 |
| one question in 50 refused | 34 refusals in the campaign | the campaign |
| damage that is not recorded as a loss | 11 | |
| transaction IDs that are forgotten | 32 | |
| redactions that erase nothing | 34 | |

The bug in the count of witnesses was missed in 140 seeds. We guessed that the simulation's liar never got that far, and had it forge
whole welcomes in half of the seeds. The bug was missed in 100 more. The rewritten join has two further guards, which the old edits
left standing: it drops a sender whom the witnesses overrule, and checks no welcome before a witness has signed it. So an edit can
still find its place and have stopped being a bug, and only a full run shows that.
