# An unlisted root was split by its spelling

**Found by:** a tester of the fixes to queries and import, a model.

**How it showed.** With `--roots unlisted`, the parents `1` and `1.0` became two roots. 0.4.0 made one.

**Cause.** To keep a root's key as written, orphans were also grouped by it.

**Fix.** They are grouped by the number, as for a parent that has a row. The key is as written if all agree, and otherwise the plain number, as in 0.4.0.

**Cost.** Roots that really are `1` and `1.0` need rows of their own.

**Tests.** `an_unlisted_root_with_several_spellings_is_one_root`, and the script `unlisted_root_is_split_by_its_spelling`. `an_unlisted_root_has_its_key_as_written` had expected the split, and now uses three numbers.
