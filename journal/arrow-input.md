# Reading untrusted Arrow

The problem was known beforehand: `arrow-ipc` 60.3 reads a stream cut between messages as a whole, shorter one, and expands whatever sizes a message
declares. Reading its source showed one more cost that a small body can buy: each dictionary delta copies the whole dictionary. Views and list views
can also name the same bytes any number of times.

- Its stream readers, with checks afterwards: not tried, since the memory is spent by then.
- A decoder of our own for the buffers: not tried; it would repeat the library's bounds checks for every layout.
- Chosen: cut the stream into messages ourselves, add up each one's declared sizes, and let the library decode single messages. The schema handed to
  it has all text turned into binary, so UTF-8 is checked only after a value's length. Nodes go through one collector, shared with JSON, that
  stops at the batch limit.

Two million seeded mutations of each of 17 samples (ours, pyarrow's and Polars') gave no panic.

The first version also capped the body as sent at 64 MiB. That would refuse a full batch for its JSON escapes or its Arrow headers, so the body has its
own cap of 256 MiB.

## Against real writers

Appends were sent to a running cluster from pyarrow 27, Polars 2.2, pandas 3.1, DuckDB 2.0, nanoarrow 0.10 and arrow-js 21.2, in about 45 layouts and
mistakes. All that were accepted read back the same. Two refusals were surprises:

- Polars wrote 9 MB for 3 rows sliced from 200,000: it trims a view column at the top level, but not inside a list. A slice of a larger frame got 413.
  The bytes do arrive and must be held, so the limit stays, and the message names the cure.
- arrow-js puts a buffer's compressed length where the format wants its full length. Taking that would mean expanding without a declared bound, so it
  stays refused, and the message names it.
