# A Rust writer that blocks

## The problem

`Writer::append` yields while its buffer is full. Under turmoil, or on Tokio's paused clock, simulated time runs on meanwhile, so the cluster's speed changes what a seed does.

## Options

| option | verdict |
|---|---|
| A blocking method on `Writer` | Its sender is a task of the runtime that opened it. If that has one thread, and the call blocks it, nothing is ever sent. The type could not say which writers are safe |
| Every writer on a thread of its own | Programs with hundreds of writers would get as many threads, or share one that encodes for all |
| A buffer without a limit | An outage would use up the memory |
| **`BlockingWriter`: the same writer, with a thread and a runtime of its own** | chosen |

Only the last was built. Four things tie a writer to its caller's runtime, and each is cut:

- **Connections and probes.** A fork shares its client's probes, whose tasks may belong to the blocked thread. So the writer starts with none.
- **The clock.** A batch notes when it was opened. By a clock that is a day ahead it would linger for a day, so `append` enters the writer's runtime.
- **The task's budget.** After 128 operations Tokio makes a task yield, which a blocked one never does. The calls run unconstrained.
- **`block_on`.** Tokio's and that of `futures` panic inside their own executors, so the thread parks itself.

## Measured

A turmoil 0.6 host sleeps 1 ms and appends 4,000 bytes, 30,000 times. That must take 30.001 simulated seconds. Debug builds on a busy machine, three runs each:

| writer | simulated seconds |
|---|---|
| `Writer`, awaited | 334.398, 242.693, 285.021 |
| `BlockingWriter` | 30.001, 30.001, 30.001 |

The ingest node was paused for 4 s in each run. A first try without the pause gave 30.001 for both, so it showed nothing.
