# `search --all` panics past 4 GiB

**Found by:** the tester of the clients, a model.

**How it showed.** With 1,030 bodies of 4 MiB it exited with 101.

**Cause.** All pages were joined into one table, whose offsets have 32 bits.

**Fix.** Pages are joined into pieces of 256 MiB, and every format writes pieces.

**Cost.** Text lines up within a piece. The matches are still held in memory.

**Test.** The script `search_all_panics_past_4_gib`.
