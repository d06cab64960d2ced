# A few regular expressions stopped other trees' plain queries

**Found by:** the tester of questions, a model.

**How it showed.** Beside four paths or one count with a costly pattern, plain paths, searches, counts, unions and exports of another tree got neither an answer nor a 429 for minutes.

**Cause.** Matching had its own threads, but the bytes that it worked on were reserved in the budgets that all queries wait for. Its read-ahead and its places in the lanes were shared too,
which the scripts did not show.

**Fix.** Everything that a query can wait for is in one `Pools`, and a node has two: one for queries with a pattern, and one for the rest. Giving a reservation back before the match would have left that memory uncounted.

**Cost.** Plain queries have four fifths of those budgets: at 4 GiB, 28 places for long paths where there were 32. Patterns have a fifth, and still wait for each other.

**Tests.** `a_regular_expression_holds_up_no_call_without_one`, and the scripts `regex_holds_up_plain_paths` and `regex_holds_up_plain_questions`.
