# The build

## The problem

A release build of 0.7.0 took 60 CPU-minutes and 4 min 50 s on 32 cores, and gave a program of 186 MB, 115 MB of it code and tables. Cargo's timings showed the cause:
the server took 78 s and the command line 107 s, nearly as long as the engine's 105 s, although they are a fifth of its size.

An `async fn` is a closure to the compiler. A closure's body is never compiled once and shared: it is copied into every codegen unit that uses it, in every crate, with all that it awaits.

## What each change gained

Single builds. Those marked "busy" ran beside other builds, which inflates CPU time on shared cores.

| change | CPU-minutes | program |
|---|---|---|
| 0.7.0 | 60.3 | 186 MB |
| The entry points of the engine, the server and the tools return boxed futures, and the request loop erases its answer's type | 34.7 | 104 MB |
| About 85 of the engine's I/O functions are boxed too, and `Flights` is not generic in its work | 21.6 for the workspace's own crates, busy | 100 MB |
| The simulation is left out of a plain build, release builds have 4 codegen units, and 13 cold crates are optimised for size | 29.8, busy | 83 MB |
| With triage and the shared columns added, without the size-optimised crates | 32.3 | 91 MB |
| The same with the default 16 codegen units: **kept** | 35.9 | 106 MB |

Four units save a tenth of the CPU, but take 4 min 23 s on 32 cores, where 16 take 2 min 45 s. So the build takes 60% of the CPU that it did, and misses the aim of a third and of 60 MB.

The size-optimised crates shrank by about 3 MB in all, and some of them are on `import`'s path, so that part was dropped.
Leaving the simulation out also keeps tokio's `test-util` feature, and its pausable clock, out of the released program.

Later, with the shared log, the last crate and its link-time optimisation took half of a build's 39 CPU-minutes. One codegen unit for each dependency, two to eight for our crates,
and three cold crates optimised for size gave 35 CPU-minutes and 96 MB in place of 109. The machine was far busier during the second build, and neither its wall time on 32 cores nor the program's speed was measured. So it was not adopted.

By a5a76a4b, with retention and the larger fault checker, one build on another 32-core machine took 3 min 41 s and 50 CPU-minutes, and gave 125 MB. Some installs ran beside it, and 0.7.0 was not built there.
So new code has used up much of the gain, and the time has not halved.

Symbols are about a quarter of what is left. They stay, since a panic's backtrace and a profile need them. Arrow's casts, Parquet and destructors are the largest parts of the code.

## Wrong guesses

- **Boxing at the call site does nothing.** `self.drive(..).boxed()` inside a generic function still instantiates `drive` in each caller's unit. The function itself must return the box.
- **Boxing inside the engine would halve it again.** `-Zdump-mono-stats` showed 217 copies of `Store::read_in` and 167 of `Flights::run`, but removing most of them saved 4 MB. The rest is spread thinly over iterators, `FuturesUnordered` and destructors.
- **`async-recursion` could serve as the attribute.** It does not handle `self: &Arc<Self>` or `Request<'_>`. So `crates/macros` has one of 60 lines.
- **`lto = "off"` would suit test builds.** It halved the incremental cache, from 4.8 to 2.4 GB, but the engine's wall time stayed (87 s against 95), and 41 stories took 117 CPU seconds in place of 67.

The engine's front end is now the serial part: about 40 s of type checking and collecting instances, before any code is generated.
