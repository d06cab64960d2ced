# A steady slow reader was cut off

**Found by:** the tester of the write path, a model.

**How it showed.** A reader at 80 KB/s lost a large path after 3.9 MB, every time.

**Cause.** The 10 s ran from the last write, and Linux calls a socket writable only once a third of its 4 MB has drained.

**Fix.** A stalled socket is tried twice a second without being called, and takes bytes as soon as the client has acknowledged any. `TCP_NOTSENT_LOWAT` was not tried: it changes every fast transfer, and not all systems have it.

**Cost.** A reader that stops is cut off up to a second later. One that frees less than a TCP window's step in 10 s still looks stopped: the node is told nothing in between.

**Test.** The script `steady_slow_reader_is_cut_off`.
