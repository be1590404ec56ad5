# What the first build costs

**The problem.** Version 0.1 took 20 minutes of processor time to build and gave a program of 226 MB. Its tests needed 8 GB of disk.
We wanted half that time, a program under 50 MB and tests under 5 GB, unless a verified join would cost more than a few percent more.

**The decision.** Nothing has debug information. A release has no link-time optimisation (LTO) between crates and no symbols, and all but the five
largest crates are compiled as one codegen unit. The program then has 47 MB. **The processor time is not halved: it is 23 minutes.**
The code has grown since version 0.1, and every setting that saved more time made either the joins or the wait for the build longer.
The large crates have [since become one unit too](#back-under-50-mb), and most of them are [now optimised for size](#under-50-mb-again).
The later sections are about [the wait after an edit](#the-wait-after-an-edit) and [for CI](#the-order-of-ci).

## The options

    cargo build --release --bin roomstate --config VARIANT.toml
    roomstate-lab bench joining --scale 0.02 --visitors kept,strangers

Each variant of `82032f4` was built once from nothing, side by side with the others, on a 32-core AMD EPYC virtual machine that ran nothing else. The last two columns are a
resident's processor time for one join, at 500 joins a second: the median and the range. The variants changed cores between runs.

| Five cores each, four runs | Processor time | Wait | Size | Join on a kept connection | Join of a new server |
|---|---|---|---|---|---|
| Thin LTO, as before | 25.6 min | 6.2 min | 67 MB | 0.96 ms (0.90–1.06) | 2.27 ms (2.11–2.46) |
| Cargo's default | 25.6 min | 5.6 min | 66 MB | 0.98 ms (0.98–1.06) | 2.20 ms (2.13–2.48) |
| One codegen unit | 22.4 min | 7.3 min | 47 MB | 0.96 ms (0.90–1.05) | 2.22 ms (2.10–2.44) |
| … with 25 crates off the hot path at `opt-level = "s"` | 20.6 min | 6.2 min | 54 MB | 1.02 ms (0.97–1.09) | 2.33 ms (2.20–2.66) |
| `lto = "off"`, those crates small, and one unit only for nine hot ones | 19.2 min | 4.3 min | 65 MB | 1.09 ms (1.04–1.18) | 2.57 ms (2.22–2.96) |

| Eight cores each, three runs | Processor time | Wait | Size, and without symbols | Join on a kept connection | Join of a new server |
|---|---|---|---|---|---|
| Thin LTO, as before | 25.0 min | 4.4 min | 67, 51.4 MB | 1.04 ms (0.95–1.04) | 2.03 ms (2.02–2.90) |
| … with one unit for each dependency | 25.4 min | 4.4 min | 65, 50.1 MB | 0.94 ms (0.83–0.95) | 1.93 ms (1.90–2.24) |
| One codegen unit | 21.2 min | 6.5 min | 47, 38.8 MB | 0.89 ms (0.88–1.05) | 2.13 ms (2.09–2.66) |
| **… but 16 for the large crates** | 23.3 min | 3.6 min | 62, 47.4 MB | 1.02 ms (0.92–1.18) | 2.37 ms (1.98–2.66) |

The ranges overlap, so these runs cannot show a difference of a few percent. Only the fastest build was slower in nearly every run, by about 13%.

One unit for everything is best in processor time and size. But `node`, `matrix`, `server` and `cli` are compiled one after another, each then on one core,
so that a person waits half as long again, and far longer after each change. We chose the shortest wait that gives a program under 50 MB.

The price is that a backtrace has no names. A panic still says its file and line. [CONTRIBUTING.md](../CONTRIBUTING.md) says how to keep the symbols.

## Wrong guesses

Half of the first build had been seen to go into LTO, so we expected to save that half by turning it off. That saved nothing. With LTO the
optimiser's last passes and the generation of machine code happen at the end, and without it the same work happens in each crate.

We also took `strip = true` in the profile to be enough. Cargo forgets it for a package that has settings of its own, and the program had 62 MB until
`.ci/package` checked its size.

## What did help

- Debug information was most of the 226 MB. Without it and without incremental state, `cargo test --workspace` leaves 1.8 GB.
- An `async fn` is compiled into every crate that awaits it, and a generic function once for each type. `Request::send` brought all of hyper and the DNS resolver
  into each caller, and now returns a boxed future. The code that starts a room's worker is no longer generic over the job. We did not time these two on their own.

## Back under 50 MB

At `de0c3db4` the program had 79.4 MB. We counted its symbols by name. `server` had 27 MB, most of it copies of `node`'s code: each codegen unit compiles every `async fn` that it awaits,
and every job and piece of blocking work had a future and a tokio task of its own type. There were 1,170 copies of tokio's task, and 10 MB of destructors.

| Change | Size |
|---|---|
| One codegen unit everywhere, and nothing else, shortly before | 60.8 MB |
| … and jobs, blocking work and tasks are boxed, so that their way is compiled once (`12b57109`) | 51.3 MB |
| … and each struct has one JSON reader in place of two, and eight cold crates are optimised for size (`0252a125`) | 49.0 MB |
| At `b0b502c9` | 49.4 MB |

A job now costs a few more allocations. Three alternating runs of the command above show no loss, though the newer commit has other changes too. The host disturbed both third runs.

| | `de0c3db4` | `280c89e2` |
|---|---|---|
| A join on a kept connection | 1.12, 1.15, 1.67 ms | 0.99, 1.12, 1.51 ms |
| A join of a new server | 2.05, 2.00, 3.42 ms | 1.79, 1.91, 2.69 ms |
| Building both programs on 32 cores, once | 5.1 min | **8.7 min** |

So the size costs no speed, but it does cost the wait that we first refused to pay. Boxing with 16 units was not measured, and splitting `node` would be the next thing to try.

## Under 50 MB again

At `e11930f4` the program had 57.7 MB, and nobody had noticed, since only `.ci/package` checked. CI now builds it too.

All figures from here on are from a 32-core machine under a load of 25 to 90, so processor time says more than the wait, and is inflated too.
For a join's cost we sampled a resident with `perf` during `bench joining --scale 0.02 --visitors kept`, and divided all its samples by those in the
cryptography, whose code is the same in each variant. The variants ran at the same time, four times.

| At `opt-level = "s"` | Size | A join's cost, against the first row |
|---|---|---|
| Eight cold crates, as before | 57.7 MB | |
| … and `server`, `client`, `users`, `cli`, `offline` and 19 more | 51.4 MB | not measured |
| … and `matrix`, with `"z"` for `cli`, `client`, ruma and PostgreSQL | 49.9 MB | 0, +4, +5 and +6% |
| The same, linked with `--icf=all` | 49.1 MB | not measured |
| The second row with `matrix` and `node` | 45.6 MB | +2, +2, +15 and +18% |

The last row also halves the time in which `node` is compiled, but it slows the joins, so `node` stays at level 3. So do `offline`, and the ruma crates that read a join's request.
By then the code had grown again:

| `server`, `client`, `users`, `matrix` and cold crates at `"s"`, with packed relocations | Size | `roomstate resolve` on 18,900 users |
|---|---|---|
| Nothing more | 51.0 MB | 2.8 to 3.1 s |
| … and identical functions folded | 50.1 MB | |
| **… and `cli` at `"s"`** | 48.3 MB | 3.0 to 3.3 s |

So the limit costs the offline command about 5%, since `cli` holds copies of the resolver's generic code. A join's cost was not measured in this last variant, which optimises more of its way than the third row above.
Packed relocations need glibc 2.36 and folding needs LLD, so only the published program has them, and a plain `cargo build --release` gives about 3 MB more.
With checked moves it grew to 50.3 MB. The cold crates at `"z"` left 50.4 MB of a later commit, and `server` and `client` at `"z"` too gave 49.7. What that costs their requests was not measured by itself.
Little room is left. The next thing to try is to box `node`'s large futures, since every crate that awaits one compiles it again.

## The wait after an edit

With everything optimised, an edit of a function in `node` took 2,000 s of processor time to rebuild. The nine crates of the server are now incremental and unoptimised in the `dev` profile.
That broke one test: a seed of `simulate --many-rooms` is ended after 120 s of processor time. Its profile was flat, so no single crate or function could mend that.

| Optimised, beside the core | Processor time to rebuild both programs after an edit | Seed 2 of `--many-rooms` | A small `scale` run |
|---|---|---|---|
| **Nothing** | 48 s | ended at 120 s | 48 s |
| `lab` at level 2 | 515 s | ended at 120 s | 11 s |
| `node` at level 1 | 293 s | 68 s | |
| `node` and `lab` at level 1 | 333 s | 71 s | 16 s |
| The same with `lto = "off"`, and one unit for each other crate | 101 s | 95 s | 29 s |

Most of the cost of level 1 is the link-time optimisation within a crate, which is hardly incremental. Without it the seed comes too near its limit.
So the loop stays unoptimised, and that one test runs in the profile `optimised`, in a lane of its own.

`lab` turns on tokio's `test-util`, so that `cargo build --workspace` and `cargo test --workspace` share all their libraries. A release is built from the package `roomstate-cli` alone, without that feature.

**The chain.** The front ends of `node`, `matrix`, `users`, `client` and `server` ran one after another. Two changes shorten that. The times are processor time for `cargo check`, in single runs.

- `users` needed only an invite's record and preview from `matrix`. Those moved into `node`, which takes `matrix`'s 6 s off the chain.
- Half of the time for `users` went into proving futures to be `Send`. We meant to box futures at the crates' borders, but those of `users::View` are boxed already. The cost was in the types that they hold:
  nearly everything reaches the federation client's pool, and through it hyper, quinn and the DNS resolver. With that one field behind `dyn Deref`, `users` fell from 13.7 to 7.0 s.
  The other crates did not change beyond the noise. The same on eight more types was left unfinished: it needs changes in many files, and `node` failed its check after 26 s, where a whole one takes 25 to 30.

## The order of CI

`.ci/run` took 48 minutes, and its servers mostly waited.

- **Only the build and the installation come before the tests.** The lints, the earlier versions, the optimised build, the release and the judge have no clock. They run under `SCHED_IDLE`, on the cores that the
  build's chain leaves free. `nice` would not do, since it outweighs the servers' own idle threads.
- **The earlier versions** are built side by side, and only their core is optimised. All four take 2,800 s of processor time, and 32 scenarios of upgrades held with them.
- **The tests run three at once for every two cores.** No lane with a clock runs beside the tests: see [tests on a slow machine](tests-on-a-slow-machine.md).
- **The scenarios run last, alone, optimised, and three at once for four cores.** Unoptimised, 48 at once and beside the other lanes, they took 450 s, but `room-gets-its-turn-among-128-busy-ones` failed in both runs.
  Under load the other lanes took 473 s (faults), 450 s (the module and the audit), 306 s (surfaces), 222 s (interop) and 15 s (clients).
- **Long scenarios begin first.** A file of measured times would go stale, so the runner goes by each file's time limit.
