# A file that 0.4.0 imported with `--null` is saved again (open)

**Found by** the tester of [the last such fix](bug-import-after-0-4-0-doubles.md).

**It shows** as exit code 0 and every node twice. The file is a CSV export with the null word as a key or body, or has that word quoted with a space under a padded header.

**Cause,** as read. `import/source/csv/mod.rs` keeps 0.4.0's reading of a cell only in part: it ignored `--null` in exports, and trimmed a cell before comparing it with that word.

**Not tried.** Working out the former cell by 0.4.0's whole rule should mend both.

**Tests.** The scripts `import_of_an_export_with_null_after_0_4_0_doubles` and `import_of_a_spaced_null_after_0_4_0_doubles`.
