# The engine's crates

## The problem

The engine was one crate of 65,000 lines, and five large changes were about to go into it. Its front end is serial, about 40 s before any code is generated ([the build](build.md)), and every edit paid that. Only a test kept the layers.

## What was done

Whole folders moved into eight crates. Each `lib.rs` imports the lower crates' modules, so `crate::format::…` still resolves, and few files changed. Rust's rules for foreign types forced the rest.

| what crossed a border | options | chosen |
|---|---|---|
| `Table`'s methods | A wrapper type; methods on `Files`; traits | Those without I/O moved down to `format`. The others became three traits, so callers only gained an import |
| `impl Root for Manifest`, where both the trait and the type are now foreign | A second type parameter on `Root`, `Worker` and `Driver`; moving the merges down into `storage`; a marker type | A marker for each sort of root, with the record as an associated type |
| `Cached` for formats' types | Moving the trait down | The weights moved to `store/cache.rs`, where three already were |
| Shuttle's lock, which `cfg(test)` chose | A `cfg` flag and a separate run; a feature | A feature of `base`. A flag in `RUSTFLAGS` builds every dependency a second time |

With the feature, test builds of the program have Shuttle's lock too. Outside a check it reads one thread-local flag, and then takes the plain lock. A release does not have it.

## Checks

- All five planted races are still noticed (`scripts/remove_guards.py race-in-…`). Three of them lie in `storage`, so they show that the lock crosses crates.
- The 854 stories and the format fixtures passed unchanged.
- A change in `base` then rebuilt the program in 48 s, on eight cores with warm incremental caches (one run).

## Wrong guesses

- `members = ["crates/*"]` cannot stay. Cargo wants a manifest in `crates/engine`, and `exclude` takes the crates below it out too.
- A feature that only dev-dependencies turn on makes `cargo build` and `cargo test` build the whole engine twice. So the simulation turns it on as well.
