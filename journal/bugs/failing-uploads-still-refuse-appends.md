# Appends were still refused beside a compact node whose uploads fail

- **Found by** the story `appends_go_on_when_only_the_uploads_of_compact_nodes_fail`, in two histories that other changes gave it.
- **Showed as** a retryable 429, 75 to 104 s into the fault, with a backlog of 256 slots allowed where production allows 2,048.
- **Cause.** A takeover gave the owner one merge, of at most four files. It published that in one swap and claimed the next in another. The broken keeper claimed in between, and held the log for another 14 s.
  In seed 35 the two fell into step, so that 44 slots were merged for every 70 that came. The first guess, that the owner waited eight times as long, was wrong.
- **Fix.** Whoever takes a merge of the log over takes all the slots that wait, and claims each next merge in the swap that publishes the last. So each wait of 14 s ends with a drained log, whoever wins the races.
- **Cost.** After a takeover, an owner with a busy CPU merges the whole backlog before it rests.
- **Tests.** `appends_go_on_in_every_history_when_only_the_uploads_of_compact_nodes_fail`, and `a_compact_node_that_cannot_upload_wins_no_merge_back_until_the_log_has_drained`, in which the owner loses every race.
  Seeds 0 to 119 also passed with one broken compact node, with three beside a busy owner, and with a broken owner.
