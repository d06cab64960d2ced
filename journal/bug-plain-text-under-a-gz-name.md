# `path -o p.csv.gz` writes plain text

**Found by:** the tester of the clients, a model.

**How it showed.** The file was neither CSV nor compressed, and the exit code was 0.

**Cause.** Only `export` looked for `.gz` and `.zst`.

**Fix.** `path`, `paths`, `search` and `children` share its refusal.

**Cost.** A command that wrote plain bytes under such a name needs another name.

**Test.** The case `search -o tree.csv.gz` in `crates/cli/tests/e2e/import_exports.rs`.
