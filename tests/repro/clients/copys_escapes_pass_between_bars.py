r"""PostgreSQL's `COPY ... TO ... (HEADER, DELIMITER '|')` writes a line end as `\n` and doubles each backslash. `import` exits with 0 and
saves the escapes, though the root's parent is `\N`. If a kind or a body is null too, the refusal advises `--null '\N'`, which saves them as well.

Promise: I12 and I14 (a file that could mean two things is refused, and the message names the option that settles it).
Cause: crates/cli/src/import/source/csv/quoting.rs, `unquote`, suspects escapes only between tabs. nulls.rs never names `--quoting postgres`.
Expected: the file is refused, or the body is saved as it was.
--control: `--quoting postgres` is given.
"""

import rootline
from rig import *

BODY = "panic\nin C:\\src"
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, quoting = c.url("query0"), ["--quoting", "postgres"] * ("--control" in sys.argv)
with open(f"{c.dir}/events.txt", "w") as file:
    print("key|parent_key|kind|body", r"a|\N|crash|panic\nin C:\\src", sep="\n", file=file)
code, said = run("import", "t", file.name, *quoting, "--url", url)
path = None if code else rootline.Client(url).tree("t").path("a")
saved = None if code else rootline.events(path, text=True)["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != [BODY], f"{BODY!r} was saved as {saved}")
