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

## The second reading

A reading of 0.8.0 found 21 more. K1 to K21 are its labels.

| about | settled |
|---|---|
| K2, K3, K4, K11: levels as files, deletes under a query, a reply that breaks off, the memory's alert | As above. The overruns of `--memory` that remain are known issues |
| K1: the brief's figures | The README's known issues give the rate, the lag and the p99s that miss them |
| K5, K16: a tree that only grows; cursors that last | docs/api.md says until it is closed, and until it is pruned |
| K6, K7: appends on a lost parent; one lost object | The system was mended: see [the record of acknowledgements](record-of-acknowledgements.md) and [three outcomes](three-outcomes.md) |
| K8: nodes exit after a rollback | Those exit that had seen a lost write, and docs/recovery.md now says so |
| K9, K18: a writer after a failover; `conflict` | It ends with `Conflict`, and docs/api.md lists every meaning of that |
| K10, K12, K13: the time of a takeover and of a refusal; slowness that adds load | They are promises that the system misses at times, and so are known issues |
| K14: an idle tree's requests | docs/architecture.md names the change of members. The rest is a known issue |
| K15: a pruned tree's old files | They stay for `--replica-lag`, as docs/retention.md had it |
| K17: Python's endings | More of them save. docs/limits.md has those that no hook can see |
| K20: the bits of an id | 512 of the 1,024 banks are used, so an id has 63 bits |
| K21: `contains` in outcomes | The clients send the first kind as `of`, and docs/api.md says so |
