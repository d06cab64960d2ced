# A legal batch took a node far past its `--memory`

**Found by:** testers of the HTTP API and of queries, models.

**How it showed.** A batch with 5.5M kinds took an ingest node of 256 MiB to 453 (`batch_of_many_kinds_passes_the_memory`). Watching for longer showed a compact node at 535 too.
A batch of 60 MiB overran a node of 64 (`full_batch_passes_a_small_memory`).

**Cause.** Each kind had an index row of 24 bytes, which the commit copied. Then the slot existed twice while it was put together, and the store's client copied it for each of its two uploads. The merge counted all kinds in one map.

**Fix.** The rows of kinds are made from the blocks' heads as the slot is put together, half a million at a time by ranges of their hashes. The pages of such a slot go straight into its final buffer, and an upload copies nothing.
A merge counts as many kinds as fit, writes them, and reads the heads again for the next ones.
The peaks are now 219 MiB on the ingest node and 300 on the compact node, which is within the quarter that a hard limit adds.

**Cost.** Such a batch's kinds are hashed once for each range. Other commits have one range, and write the same bytes as before.

**Tests.** The first script, which now also verifies the tree.

**What failed.** The first fix refused both batches with `too_large`. It kept the memory, and was undone: 0.8.0 saves them, the limits promise that, and `import` did not cut a refused batch.
With the rows and the slot mended, the peak was still 428 MiB. Only a trace of the memory over time showed the uploads' copies, which I had not guessed.

**Still open:** the second script. Its 60 MiB are random, and a slot is one conditional write, so a node without a disk must hold them all. That leaves 20 MiB for the node and for every step between the socket and the slot.
It now takes 131 MiB, since each step holds its input and its output. A fix needs a decoder that streams into the slot, or batches that span slots.
