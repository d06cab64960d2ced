# A file that 0.4.0 has imported is imported again

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** A file with NaN in a body, imported by 0.4.0 and then by this release, gave every key two nodes. So did a quoted body under a padded header, and joined exports.

**Cause.** An import finds an earlier one by a hash of the nodes. Each fix to how a file is read changes that hash.

**Fix.** Where a row or a node is read otherwise than 0.4.0 read it, the former hash is worked out too. If the tree has begun that stream, the file is refused: adding it would double it, and exit code 0 would say that the rows are saved as written.

**Cost.** Such a file is gathered and linked twice, with 8 more bytes a node. A JSON key such as `1e5`, and a quoted key with spaces under a padded header, are covered by [a later fix](import-after-0-4-0-odd-keys.md).

**Test.** The script `import_after_0_4_0_doubles`.

**On the way.** Refusing by the first key and the number of nodes needs no former reading, but would refuse a second run of a simulation of the same size.
