# The Python writer

The target was 100,000 durable nodes a second from `child = w.append(parent, events)`, in pure Python.
All figures here are for one 64-byte event a node, on a 32-core machine that other builds kept at a load of 35 to 80.

## How a batch is held

The first version kept a tuple `(parent, key, [(kind, time, body)])` for each node, and let pyarrow convert the
nested lists. Adding a node was then one list append, which nothing can interrupt halfway. On a real cluster
it gave 89,000 to 106,000 nodes/s: no margin.

Turning the garbage collector off gave 161,000, which showed that the containers themselves were the cost.

| A batch as | CPU for each node | of which encoding | nodes/s |
|---|---|---|---|
| a tuple and a list for each node | 9.0 µs | 1.8 µs | 106,000 |
| the same, collector off | 5.1 µs | 1.8 µs | 161,000 |
| two flat lists, sliced into columns | 3.9 µs | 0.4 µs | 220,000 |

The flat lists stayed. A native extension was not tried: it would need a compiler or wheels at installation.

## What a retryable error means

A writer that gives up after a deadline is dead, so calling its error retryable would mislead. Instead the
senders never give up before `close`, and only the waiting call times out. Repeating that call is then safe.

Nodes are checked in `append`, although the server checks them again. A batch that the server refuses ends
the stream, and with it the ids that the caller already holds.

The flat lists have since given way to [a flat tuple for each node](python-writer-without-locks.md), which one step can add.
