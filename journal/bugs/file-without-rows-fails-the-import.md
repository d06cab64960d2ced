# A file without rows fails the import

**Found by:** a tester of the clients, a model.

**How it showed.** A nightly job failed on a night with no new rows, and so did the export of an empty tree.

**Cause.** `Plan::new` refused any plan without rows, and the JSON readers an empty list.

**Fix.** A sound header, schema or empty list imports nothing and succeeds.

**Cost.** None. A file of no bytes is still refused, since a producer that failed leaves the same. That is also what an empty tree is in JSON Lines.

**Tests.** The script `night_without_rows_fails_the_import`.
