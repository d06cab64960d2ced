r"""`readr::write_tsv` doubles each quote. If a JSON body also has `\n`, `import` first refuses the backslash, and advises `--quoting none` or
`--quoting double`. With `double`, which says that a quote is doubled, it exits with 0 and saves `{""log"":""a\nb""}`. No option reads the file rightly,
and the message that says to write it again is never shown.

Promise: I12 and I14 (the message names the option that settles it).
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`, notes doubled quotes only without `--quoting`, and quoting.rs refuses the backslash before that.
Expected: the file is refused with `--quoting double` too, or the first refusal speaks of the doubled quotes.
--control: the file is as `write_tsv(quote = "needed")` writes it.
"""

import rootline
from rig import *

BODY = json.dumps({"log": "a\nb"})
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, cell = c.url("query0"), BODY.replace('"', '""')
with open(f"{c.dir}/events.tsv", "w") as file:
    file.write(
        "key\tparent_key\tkind\tbody\na\tNA\tstate\t%s\n" % (f'"{cell}"' if "--control" in sys.argv else cell)
    )
code, said = run("import", "t", file.name, "--url", url)
if code and "--quoting double" in said and "readr" not in said:
    print(said)
    code, said = run("import", "t", file.name, "--quoting", "double", "--url", url)
path = None if code else rootline.Client(url).tree("t").path("a")
saved = None if code else rootline.events(path, text=True)["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != [BODY], f"{BODY} was saved as {saved}")
