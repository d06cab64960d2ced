# A close got 503 on a store with one write a second to a name

- **Found by** a tester, a model, as a lead.
- **Showed as** "another node is taking the partition over" for 11 of 12 new trees.
- **Cause.** The seal and the swap that end an epoch lie 1.1 s apart there. Any other node that sees the close begun finishes it too, and its seal voids the first.
- **Fix.** The loser waits for two writes, and looks again. To seal again at once would void the winner's seal in turn.
- **A second cause.** On a loaded machine, one or two of 12 closes still got 503. A write gets about six turns before its deadline, and other closers and a merge could take them all. On such a store a write that is given up now counts as a lost race too. With that for the manifests alone, one close of 96 still lost its turns at the descriptor, which a young tree's owners write too. At a load of 250 it was one in twelve, until the close's first write was covered as well as its last.
- **Cost.** On such a store, a close that meets an outage is refused after up to 35 s, and not 7.
- **Tests.** The script `log/close_fails_with_one_write_a_second`, and `a_close_outlasts_refused_writes_…`, whose case of the manifest failed first.
