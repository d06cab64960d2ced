# Work that outlives its request

One count with `[0-7][0-9a-f]{2048}[^0-9a-f]` over 32 MB kept every compute thread for 43 s after its client had left. Queued jobs were
already skipped. The trouble was the jobs that had begun: the `regex` crate is linear in the body, but also in the pattern, and the limits allow
4 MiB times tens of thousands of states.

| option | why not |
|---|---|
| Refuse patterns whose whole DFA is too large | It refuses ordinary ones such as `error.{0,100}timeout`, and Unicode's `\b` |
| Look for the caller between events | One event can take minutes |
| Match in overlapping windows | Only for patterns of bounded length |
| Return "no match" once the caller has left | A wrong answer then exists, and a cache could keep it |
| **The crate for what is surely short; else a lazy DFA until its cache is full; else our own walk of the NFA** | Chosen. The walk is 25 lines, and looks for the caller at each byte. It leaves by unwinding, so there is no result to misuse |

Reading the callers found three more ways for the same work to escape:

- Jobs under 48 KiB ran on the I/O threads, and so did the filter of a union's blocks and of `preceded_by`, at any size.
- A path's whole spans are encoded in shared flights, which run to their end. With a regular expression they are now cached but not shared.
- `(?i)` with 300 times `\p{Any}` took about 0.9 s to compile, on an I/O thread. Long queries are now read on another. That is not interrupted.

Matching has its own queue, so it does not hold others up while its client stays either. Regular expressions still wait for one another.

On 4 shared cores, with that pattern in each of seven calls and a client that leaves after 3 s:

| | CPU in 2 s, from 0.5 s after the client left | another tree's path meanwhile |
|---|---|---|
| 0.3.0, counts | every thread, for 43 s | stalled |
| now, each call | 0.02 to 0.04 s | 0.02 to 0.35 s |
