# When a node should go on, say that it is not ready, or exit

A node had it backwards. It aborted when its log could not be written and hung when the log was not read, but outlived a panic in its log's writer, and an
expired token, looking healthy.

## Output

The first try was a crate of our own: a queue bounded by bytes, and a thread. `tracing-appender` does the same, so it replaced that. It has one trap: dropping
its guard prints to standard output when the queue is full, and under journald that is the same stalled socket. So the exit drops the guards on other
threads and waits a second at most. It counts only lines that found the queue full, not those that failed to be written.

## Panics

The first try marked the tasks that are vital. Any task that someone adds later would be unmarked, and fail silently again. Now every panic ends the process,
except in a client's connection and in decoding its batch. A client retries on every node, so one bad input would otherwise take them all down in turn. That
danger remains for a bug in a compute job that a query starts; a wrong or missing merge seemed worse.

## A store that refuses

| option | why not |
|---|---|
| the engine sorts errors, and gives up at once on a 403 | a token that is being renewed can draw one for a moment, and the engine would have to know three clouds |
| ready means that the last request succeeded | a node that is not ready gets no requests, so it would never recover; and reads would hide denied writes |
| probe the store on a timer | an idle cluster would pay for it for ever |
| **probe after a failure, and until it passes** | chosen: free while all is well, and it names the verb and the cause |

A running node fails readiness and does not exit, since a restart cures nothing and empties its caches. An outage counts too, after 10 s: a node that alone is
cut off from the store should get no requests. Throttling does not.

## Credentials

`object_store` falls through to the metadata address when it finds nothing else. A typo in a variable would then run the cluster under the machine's role. So
the operator names one source, and the builder gets only that source's variables.

## Rereading secrets

SIGHUP would need someone to send it, which Kubernetes does not. File events miss a secret that is replaced by turning a link. So the contents are compared each
second, and used once two looks agree, since an editor's truncate-and-write would otherwise revoke every token for a moment. An empty file is an error at
start-up, but revokes on a reread: whoever deletes a leaked token's line expects it to stop working.
