r"""PostgreSQL's `COPY ... TO ... (HEADER)` writes `\N` for a null. If the root's parent is `0` and no time is null, `import` exits with 0,
gives each node without events an event of the kind `\N`, and saves `\N` for a missing body. Counts and searches then show those.

Promise: I14 (cli.md refuses "tabs and backslashes" until `--quoting` says what they are).
Cause: crates/cli/src/import/source/csv/quoting.rs, `unquote`, suspects only `\\`, `\n`, `\r` and `\t`, and so misses `\N`, `\b`, `\f` and
`\v`. `nulls.rs` speaks up only if a parent or a time is `\N` too.
Expected: the file is refused, or has one event with an empty body.
--control: `--quoting postgres` is given.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, quoting = c.url("query0"), ["--quoting", "postgres"] * ("--control" in sys.argv)
with open(f"{c.dir}/events.tsv", "w") as file:
    file.write("key\tparent_key\tkind\tbody\n1\t0\t\\N\t\\N\n2\t1\tpass\t\\N\n")
code, said = run("import", "t", file.name, "--roots", "parent=0", *quoting, "--url", url)
path = None if code else rootline.Client(url).tree("t").path("2")
saved = None if code else rootline.events(path, text=True).select(["kind", "body"]).to_pylist()
print(code, said, saved)
verdict(not code and saved != [{"kind": "pass", "body": ""}], f"the events were saved as {saved}")
