# A changed export was compared once for each node with its first key

- **Found by** the tester of [the fix that caused it](export-with-other-ids-doubles.md), a model.
- **Showed as** an import of 4,000 nodes that had not ended after 30 s, where 0.5.1 took 0.2 s.
- **Cause.** `has_twin` read and hashed the stream of each namesake, also when that was the stream before.
- **Fix.** It goes through the namesakes in order, and skips those in a stream that it has compared.
- **Left.** Each namesake in a stream of another size still costs a few small reads.
- **Test.** The script `changed_export_is_compared_for_each_namesake`.
