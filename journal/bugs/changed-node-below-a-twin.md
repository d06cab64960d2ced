# A changed node below a twin is refused

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** After one body of an export was corrected, the import said that no record tells the twins apart.

**Cause.** In the [new pairing](../telling-twins-apart.md), one id that disagreed discarded its whole record.

**Fix.** Drawn ids count although others have changed. Only a node that has moved discards the record.

**Cost.** None.

**Tests.** The script `changed_node_below_a_twin_is_refused`.
