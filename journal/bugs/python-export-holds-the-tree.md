# Python's export holds the whole tree

**Found by:** the tester of the clients, a model, in 0.3.0.

**How it showed.** Memory grew with a tree of large, compressible events.

**Cause.** Parts are cut by their compressed size, and eight were held decoded.

**Fix.** A part is checked batch by batch, kept as it came, and decoded again as it is read. In the script, 1,600 nodes of 1 MiB now peak at 140 MiB.

**Cost.** Each part is decoded twice.

**Test.** `test_an_export_decodes_only_what_is_being_read`; the script `python_export_memory`.
