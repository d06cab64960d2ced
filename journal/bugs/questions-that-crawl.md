# Legal questions crawled, or got 429 after 120 s every time

**Found by:** the testers of 0.3.0 and of questions, both models.

**How it showed.** Counting each run's first crash took dozens of times the CPU of a like count. A union of 10,000 paths with `nodes=matching&last=1` never ended.

**Cause.** Both decoded the same bytes again and again. A hit with an earlier event in its own node decoded its whole block to order the two. Each leaf of the union searched the whole shared trunk.

**Fix.** Such hits are gathered, and each block is decoded once for them. Hits also keep the block that they last asked for, since a full memo forgets everything, and no longer walk their whole stay.
A union remembers each piece's matches, in the memo that `preceded_by` already had for spans.

**What is left.** A question that truly needs over 120 s, such as a costly pattern on very much text, still ends in a retryable 429: the node cannot tell it from one that was slowed by others.

**Cost.** A union with `last` matches whole spans, also where it wants a part of one.

**Tests.** The scripts `first_crash_counts_crawl` and `union_of_last_matches_never_answers`.
