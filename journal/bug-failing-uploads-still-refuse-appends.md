# Appends can still be refused beside a compact node whose uploads fail (open)

**Found by** the story `appends_go_on_when_only_the_uploads_of_compact_nodes_fail`, in two histories that other changes gave it.

**It shows** as a retryable 429, 75 to 104 s into the fault, with a backlog of 256 slots allowed where production allows 2,048. It showed both before and after the rule that takes over any overdue job.

**Cause.** Not traced. The suspect is that the broken keeper wins a job back, and that the owner then waits eight times as long for it.

**Test.** `appends_go_on_in_every_history_when_only_the_uploads_of_compact_nodes_fail`, which is expected to fail. It runs seed 35, the first that does. Another change may give it another history: then search for a new one.
