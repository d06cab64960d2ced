# A file with escapes needed six times its size in `TMPDIR`

- **Found by** a tester of the clients, a model.
- **Showed as** 6.1 times the file with `--quoting postgres`, where 0.6.0 took 2.1 and the docs say about three.
- **Cause.** A regression of [the search for other readings](advice-doubles-an-import.md). Each row holds its body in both readings. All rows were sorted again for each reading, beside the nodes of the present one.
- **Fix.** Rows are sorted again only for a reading that changes a name, and then without the other readings. The disk holds the nodes of one reading at a time, and readings share a body that they agree on.
  Skipping the search in an empty tree would have left the bug in every other tree.
- **Cost.** The present reading is gathered once more. A file whose keys have escapes too, or whose bodies have three readings, needs one more copy for each.
- **Test.** The script `escapes_take_thrice_the_scratch_space`.
