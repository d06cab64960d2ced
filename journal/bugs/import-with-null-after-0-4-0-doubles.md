# A file that 0.4.0 imported with `--null` is saved again

**Found by:** the tester of [the last such fix](import-after-0-4-0-doubles.md), a model. Its developer found nine more cases in the difference between the releases' readers.

**How it showed.** Exit code 0, and every node twice. The file is a CSV export with the null word as a key or body, or has that word quoted with a space under a padded header.
The others: that word as an export's time or base64, in one row of a key, or in every cell of a row; a formula behind a byte order mark; a parent `+1` or a list of UUIDs with
`--roots unlisted`; and a key such as `1.5e-20` in JSON or Parquet, which 0.4.0 rounded to `0`.

**Cause.** The former reading was patched together from the known differences, each worked out from the present reading.

**Fix.** 0.4.0's own rules are kept (`import/former.rs`, and `former_cell` for CSV), and applied to every cell as written. One function makes a row of either reading's cells,
so nothing is left out of the former row, and a row may be blank in one reading alone.

**Cost.** JSON's numbers, and Parquet's floats and nested values, are converted twice.

**Tests.** The scripts `import_of_an_export_with_null_after_0_4_0_doubles`, `import_of_a_spaced_null_after_0_4_0_doubles` and `import_after_0_4_0_doubles_odd_cells`.

**On the way.** A Parquet column of the type JSON with a key `1e5` was suspected. Both releases read it as text, which the last script checks.
