# A key that 120,000 nodes share never answered

**Found by:** the reader of the journal, a model, from the cost that [keys' rows](../key-rows.md) admits.

**How it showed.** `find_key` ran past the Python client's 30 s on every try. 0.3.0 had answered from the index.

**Cause.** 0.4.0 cut a key's row to 62 bits of its hash, so each node that a row named was checked in its block: two reads a node.

**Fix.** Rows have the whole hash again, which every release reads. The short rows that are already stored must still be checked. Over 256 of them now go through a scan, which reads a file's blocks together.

**Not taken.** Trusting the short hash once a sample agrees would give a wrong node in about one lookup of a million in a month's tree.

**What is left.** Where 0.4.0 saved the nodes and each lies in another file, they still take a read or more each.

**Cost.** By that page's measurements a keyed node's row takes 18.6 bytes where it took 10.3, in the log, the runs and the archive, and the archive's merges move that much more. In return a lookup reads no block.

**Tests.** `a_key_that_many_blocks_have_takes_no_read_for_each`, `keys_with_one_hash_are_told_apart` with both sorts of row, and the script `shared_key_never_answers`.
