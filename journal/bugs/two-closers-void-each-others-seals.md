# A close got 503 on a store with one write a second to a name

- **Found by** a tester, a model, as a lead.
- **Showed as** "another node is taking the partition over" for 11 of 12 new trees.
- **Cause.** The seal and the swap that end an epoch lie 1.1 s apart there. Any other node that sees the close begun finishes it too, and its seal voids the first.
- **Fix.** The loser waits for two writes, and looks again. To seal again at once would void the winner's seal in turn.
- **Left.** On a loaded machine, 2 of 12 closes still got 503, since the store's 429s for a manifest outlasted the deadline.
- **Test.** The script `log/close_fails_with_one_write_a_second`.
