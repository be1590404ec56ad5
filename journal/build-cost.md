# What the first build costs

**The problem.** Version 0.1 took 20 minutes of processor time to build and gave a program of 226 MB. Its tests needed 8 GB of disk.
We wanted half that time, a program under 50 MB and tests under 5 GB, unless a verified join would cost more than a few percent more.

**The decision.** Nothing has debug information. A release has no link-time optimisation (LTO) between crates and no symbols, and all but the five
largest crates are compiled as one codegen unit. The program then has 47 MB. **The processor time is not halved: it is 23 minutes.**
The code has grown since version 0.1, and every setting that saved more time made either the joins or the wait for the build longer.
The large crates have [since become one unit too](#back-under-50-mb).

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
