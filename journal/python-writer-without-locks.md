# The Python writer's callers hold no lock

A signal handler or a destructor can run between any two bytecodes, use the writer there, or raise. Three rules must hold all the same.

| rule | mechanism |
|---|---|
| An id that `append` returns is that node's | One `setdefault` on a batch's first free slot both adds the node and decides its id. A sender cuts the batch with the same step |
| `close` and `wait_durable` return only if the nodes are saved | Both compare `durable_until` with the stream's end, each time. Closing fills the free slot with an end, only after that |
| A process with unsaved nodes says so, fails, and ends | A writer stays with `exits` until it has closed. Every ending runs one saver, which waits only for the nodes that were there when it began |

| option | why not |
|---|---|
| a plain lock | a handler would wait for its own thread |
| refuse a re-entrant call | a timer's handler could not append, and an exception can still leave a lock held |
| block signals around each change | does not cover destructors, or a signal that another thread receives |
| hand each node to one owning thread | the id is needed at once |

A caller waits on a `SimpleQueue` of its own, whose `put` is documented as re-entrant. It can be interrupted between a change and the wake-up, so every
waiter also looks twice a second. A destructor on a sender's thread cannot wait for that sender: its `append` starts a new batch, and its waits raise.

The design leans on single operations of `dict`, `set`, `deque` and `heapq` being atomic for integer keys, as they are in CPython with its global lock.
It was tested on 3.11 and 3.14, and not on a free-threaded build.

## Cost

Three alternating runs of 500,000 nodes with one 64-byte event, on a busy 32-core machine:

| | CPU for each node | nodes/s | `import rootline`, with pandas installed |
|---|---|---|---|
| 0.4.0 | 3.3 to 3.7 µs | 261,000 to 299,000 | 0.27 to 0.37 s |
| now | 3.6 to 4.2 µs | 236,000 to 270,000 | 0.52 to 0.58 s |

A writer has three more threads from the start, where it had one more after its first future.

## The Rust writer

It was read for the same mistakes. `close` consumes the writer, so there is no second one, and a ledger that is dropped with unsaved nodes reports them.
