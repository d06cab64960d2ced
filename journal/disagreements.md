# Where the documents disagreed

A reading of every promise at 0.4.0 found 26 places where two documents said different things. The rule was to make the system keep the stronger
promise, and otherwise to make the documents say what it does. A released version's changelog stays as it was written.

| about | settled |
|---|---|
| A store that goes back (two places) | The system was mended: see [strays and holes](strays-and-holes.md) and [names and deletes](names-and-deletes.md). The 7 s now name their exception, single trees |
| Appends with no compact node (two places) | See [the Compose file](bugs/compose-gives-too-little-memory.md) and [the cut-off compactor](bugs/cut-off-compactor-stops-appends.md) |
| Stopping within 20 s | `chaos` allowed 45 s, and now allows 20 |
| The brief's rate, latency and lag | The README gives the misses on small machines among its known issues. Its figures name their machine |
| Every level as files | Three are stored as files, and the nodes' towers link the others. [The index](index.md) has the reason. More files would change no answer |
| Deleting files under a query | A query that loses a file finds the same nodes in its replacement, so the brief's purpose holds. Waiting for readers would need leases, and no argument here rests on one |
| A reply that breaks off | The path is proven whole before the first byte, and a broken transfer is an error in every client of ours. Holding back gigabytes would break `--memory` |
| Ids that come back (W4, R10) | Within a tree never; across trees and restores only by chance, and each page now says so |
| An incarnation in another cluster | A restored copy in another store keeps it, on purpose, so that tokens hold there |
| `retry_after_ms`, `merge_lag_s`, the time of a takeover, the bounds behind 429 | The figures in docs/ stand. The README and docs/deploying.md link to them |
| Memory beyond `--memory` | The budget is the promise, and the alert fires after five minutes above it. The quarter is advice for a hard limit |
| Calls without a token; which nodes take requests; 503; `corrupt`; `too_large`; the cost headers | docs/api.md lists every case, and the other pages agree with it |
| `of`, a subtree's top, `cache_dir` | The clients differ from the HTTP call on purpose, and docs/api.md says so. `cluster.json` has the field |
| The version of span files | 4, as the code has it |
