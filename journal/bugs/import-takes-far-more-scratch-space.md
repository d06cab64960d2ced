# An edge list takes 6.6 times its size in `TMPDIR`

**Found by:** a tester of the clients, a model.

**How it showed.** A million rows of `key,parent_key` took 89 MB for a file of 13.5 MB. The manual says three times.

**Cause.** Each record had 18 bytes of lengths and numbers, and a row holds its key twice.

**Fix.** The temporary files are blocks of 64 KiB in zstd.

**Cost.** CPU time for that, which was not measured.

**Tests.** The script `edge_list_takes_far_more_scratch_space`.

**On the way.** By my count, varints would have left a row at nearly three times its line, before the nodes and children. One zstd stream for each run would need a decoder for each in a merge.
