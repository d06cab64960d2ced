# Excerpts had no bound on their decoded size

**Found** in 0.3.0, by a model.

**It showed** with sparse events of 4 MiB of a rare kind. Nodes took 3.4 times `--memory`. Two leads said that an excerpt of over 512 MiB would not decode, and one of
over 4 GiB would panic a merge.

**The cause.** A kind was rare by its share of a file's nodes and bytes, and a file is bounded only by its compressed size. A query took an excerpt to be four
times its stored bytes.

**The fix.** A file's excerpts take at most 4 MiB decoded. A merge gives up the largest as soon as they pass that, so the other kinds keep theirs, and it decodes no
larger block for them. A query reads the decoded size from the zstd headers, reserves that, and reads the blocks instead if it is over the bound. `verify` checks
only the checksum of such an excerpt, since no query uses it. That covers both leads, which were not run at their own sizes.

**The cost.** Questions about a kind with over 4 MiB in one file read its blocks.

**Tests.** `a_kind_of_large_events_gets_no_excerpt_and_other_kinds_keep_theirs` and `a_large_excerpt_of_an_earlier_version_is_neither_decoded_nor_damaged` both
fail without the fix. `excerpt_memory` passes: at `--memory 256MiB` the compact node peaks at 91 MiB, and the query node at 67 MiB.
