# A file whose keys or kinds 0.4.0 misread was imported twice

**Found by:** a tester of the fixes to queries and import, a model.

**How it showed.** After 0.4.0 had imported a JSON key `1e5`, or a quoted key or kind with an outer space under a padded header, the same command saved every node again.

**Cause.** A row kept 0.4.0's reading only of its body, so the former digest was not found.

**Fix.** A row keeps the former name, parent, key and kind too, and the rows are sorted again by those names. If they make no forest, 0.4.0 refused the file, and the import goes on.

**Cost.** A file that 0.4.0 misread is sorted once more.

**Tests.** The scripts `import_of_quoted_keys_after_0_4_0_doubles` and `import_after_0_4_0_doubles_odd_keys`.
