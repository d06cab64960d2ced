# `import --null` merges rows without a key

**Found by:** a second tester of the clients, a model.

**How it showed.** With `--null NULL`, two rows whose key was NULL became one node.

**Cause.** The word was not looked for in the key.

**Fix.** It is an empty cell in every column, so such a row is refused.

**Cost.** None.

**Test.** `the_word_for_an_empty_cell_is_no_key`; the script `null_keys_merge_into_one_node`.
