# SQL gave no warning for most misspelled kinds

**Found by:** a model that tested 0.10.0.

**How it showed.** With `FILTER (WHERE kind = 'fualt')`, the guide's recipe said that no crash had a fault before it. `QUALIFY kind = 'crsh'` and `kind <> 'lgo'` were silent too.

**Cause.** Only the kinds that reached a scan were checked.

**Fix.** The binder follows `kind` through subqueries, aliases and functions such as `last_value`, and notes each text that it is compared with. After the query, the process asks for those kinds in a scan of no node.

**Option that lost.** A new field in the scan. Scans pass between nodes of different releases.

**Cost.** One more exchange with the node, for a query that names a kind.

**Test.** `test_mistakes_and_prunings_are_pointed_out`.
