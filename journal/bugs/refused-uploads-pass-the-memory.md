# Refused uploads passed the memory

**Found by:** the tester of the door, a model.

**How it showed.** 6,000 slow writers, 5,970 of them refused, took a node of 256 MiB to 476 MiB.

**Cause.** A refused body was read to its end by hyper, with about 70 KB for each connection that no pool counted.

**Fix.** Once the refusal has left, the socket is taken from hyper, and the rest is skipped through a buffer on the stack. Only hyper knows where a chunked body ends, so that refusal says `Connection: close`, and the socket is read until the client closes it.

**Cost.** A refused chunked request loses its connection. A full or stopping node may close a connection while it skips.

**Test.** The script `refused_uploads_pass_the_memory`, now 132 MiB; `a_refused_body_is_skipped_to_its_last_byte_or_else_its_connection_ends`.
