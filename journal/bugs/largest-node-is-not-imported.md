# A node of nearly 64 MiB cannot be imported or copied

**Found by:** a later tester of the clients, a model.

**How it showed.** The server had saved it, and both commands refused it.

**Cause.** They sent Arrow, whose offsets count against the limit, and `import` allowed for that with a limit of its own.

**Fix.** They send compact batches, as the writer does, and check the limit of the server.

**Cost.** The command compresses the events, and the ingest node no longer does.

**Tests.** The script `largest_node_cannot_be_imported_or_copied`.
