# Decoding paths in the clients

## The problem
In the [comparison with the peers](peers.md) the last byte of 200 replies came after 0.39 s, and the tables were ready
after 1.5 s. Each reply is 11 MB that decompress to 35, and 200 paths on one trunk are nearly the same 35 MB.

## Options
The figures are the Python client's CPU seconds for 200 paths with all events, from 12 threads, on the peers' tree. The
machine was crowded, so wall times said nothing, and these are only good to about a third.

| step | CPU s |
|---|---|
| join the reply, and decode it all | 29 to 52 |
| keep recurring batches decoded | 9.5 |
| and read the socket through a 1 MiB buffer | 8.5 |
| and compare chunks as they arrive, without joining the reply | 3 to 5 |

The first row is mostly page faults for the 8 GB of tables, which the second shrinks to 0.3 GB. After it, joining the reply
cost 16 ms and decoding 2: the guess that decompression was all that mattered was wrong. One query alone, with its trunk
kept, takes 8 ms of CPU in place of 72 to 85, and 6 to 8 in place of 20 for faults. With no cache it takes what it did.

| choice | why |
|---|---|
| look a batch up by its first 4 KiB, then compare all its bytes | no hash can collide into a wrong answer, and `memcmp` takes 1.4 ms a reply |
| keep a batch only when it comes again | a program that reads one path, or unrelated ones, keeps nothing |
| make a kept batch's buffers read-only | tables share them, and NumPy can write to a mutable Arrow buffer |
| find a message's length by hand in Python | pyarrow's reader gives up the interpreter's lock at each call |
| decode on the calling thread | Arrow's pool took a task for each buffer of each small batch at a path's end |

The Rust client keeps batches the same way, but copies them into its one `Rows`. On the same crowded machine a repeated
path took 198 ms in place of 698, and 61 in place of 133 for faults.

## What is left
Python's lock. Twelve threads in one process were no faster than one: 100 paths for faults took one thread 0.5 s, and 200
took twelve 1.3 to 2.1 s, with about 100 context switches a reply. Only native code would remove that, and the package has none.

**Later.** The Python client [no longer keeps batches](python-read-path.md). It holds whole paths, and fetches only the rest.
