# A node was added again under another spelling of its key

**Found by:** testers of the fixes to import, models.

**How it showed.** 0.4.0 had saved the JSON key `1e5` as written, `1.5e-20` as `0`, `"b "` as `b`, and an export's `NA` in spite of `--null NA`. The same command then added each node again, with status 0.

**Cause.** A saved node is found by its key alone. [The first fix](import-after-0-4-0-odd-keys.md) kept 0.4.0's reader, and went with the other code for old programs. But today's program can save most of those keys too: from CSV in place of JSON, or with other options.

**Fix.** For each new root, and each new child of a saved node, the other spellings of its key are looked up. The file is refused if one has the same parent and events, and is not in the file. Nodes further down need no check, since their top is refused.

**Not taken.** Refusing any new sibling with a saved one's events would refuse most nightly files. Comparing all keys as numbers would refuse the version `1.10` beside `1.1`.

**Cost.** One more pass over the plan, and lookups for such keys as end in zeros. Two real siblings `0` and `1e-20` with equal events must come in one file.

**Still open:** one of the eight files of `import_after_0_4_0_doubles`. It has the parent `1.0` without a row, and 0.4.0 saved that root as `1`. Nothing is doubled, but the script wants a refusal.
A job whose first night wrote `1` and whose second wrote `1.0`, as pandas does once a column has a gap, gives the same tree, file and command. That must find its parent, so no rule can refuse only the first.

**Tests.** `a_saved_node_is_not_added_again_under_another_spelling_of_its_key`, the script `import_doubles_a_key_that_was_misread`, and four scripts that were run with a build of 0.4.0.

**The fix caused a bug,** which a tester, a model, found: `import_refuses_hexadecimal_keys`. I had thought of hashes, which hardly ever collide, and not of a counter, which reaches `1e0` after `1`.
A key is now a number only if it has a decimal point, or if the file has bare numbers with exponents as keys.
