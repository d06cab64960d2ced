# `path -o p.csv.gz` writes plain text

**Found by:** the tester of the clients, a model.

**How it showed.** The file was neither CSV nor compressed, and the exit code was 0.

**Cause.** Only `export` looked for `.gz` and `.zst`.

**Fix.** `path`, `paths`, `search` and `children` share its refusal. A tester of that fix found that `.GZ` and `.bz2` passed, so it now knows the usual compressors' endings, in any case.

**Cost.** A command that wrote plain bytes under such a name needs another name.

**Test.** The cases from `search -o tree.csv.gz` on in `crates/cli/tests/e2e/import_exports.rs`.
