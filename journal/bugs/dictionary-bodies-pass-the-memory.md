# Small Arrow appends with dictionaries passed the memory

**Found by:** the tester of the door, a model.

**How it showed.** Eight appends of 49 KiB, each 49 MB once decoded, took a node of 256 MiB to 431 MiB. With 64 writers, nearly every batch was decoded and then refused.

**Cause.** The estimate gave each use of a dictionary 255 bytes, and counted views and list views once. The true size was charged only after decoding.

**Fix.** A body whose schema can repeat bytes is first charged for its buffers, and then run through the decoder's own checks with nothing kept. That gives its exact size, which is charged before it is unpacked. An upper bound from the headers was rejected on paper: it would count each small Polars batch as 64 MiB.

**Cost.** Such a body is decompressed and checked twice, and always leaves the I/O thread. Our clients' bodies are plain.

**Test.** `the_size_of_repeats_is_known_before_they_are_unpacked`; the script `dictionary_bodies_pass_the_memory`, now 195 MiB, and with `--many` 64 of 64 saved in 17 s.
