"""Reads paths with the Python client, for `rootline chaos --python`.

Each question is a line of JSON. Each answer is a line with a verdict and a length, and then so many bytes."""

import json
import sys
import warnings

import pyarrow as pa
import rootline

warnings.simplefilter("ignore", rootline.UnknownKindWarning)
tree = rootline.Client(retry_for=3).tree(sys.argv[1])
for line in sys.stdin:
    try:
        table, sink = tree.path(**json.loads(line)), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        verdict, body = "path", sink.getvalue().to_pybytes()
    except rootline.RootlineError as error:
        verdict, body = (
            "retry" if isinstance(error, rootline.RetryableError) else "final",
            repr(error).encode(),
        )
    sys.stdout.buffer.write(f"{verdict} {len(body)}\n".encode() + body)
    sys.stdout.buffer.flush()
