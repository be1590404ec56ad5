# What the first build costs

**The problem.** Version 0.1 took 20 minutes of processor time to build and gave a program of 226 MB. Its tests needed 8 GB of disk.
We wanted half that time, a program under 50 MB and tests under 5 GB, unless a verified join would cost more than a few percent more.

**The decision.** Nothing has debug information. A release has no link-time optimisation (LTO) between crates and no symbols, and all but the five
largest crates are compiled as one codegen unit. The program then has 47 MB. **The processor time is not halved: it is 23 minutes.**
The code has grown since version 0.1, and every setting that saved more time made either the joins or the wait for the build longer.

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

At `36a7a2cf` the program is far over its limit of 50 MB. It had 79.1 MB shortly before, and has 60.8 with one codegen unit in every crate. That build took 17 minutes on a busy machine, so the profile stays as it is.
