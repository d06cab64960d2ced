r"""Spark rewrites an export, and doubles the backslashes in its quoted cells. `import` saves them doubled, with exit code 0.

Promise: I11 and I14 (a file that could mean two things is refused).
Cause: the file has the same bytes as an export whose body has two backslashes, which must import as it is.
Expected: the file is refused, or saved as it was exported.
--control: `--quoting spark` is given.
"""

# Open: `import` keeps the doubled backslashes of an export that Spark has rewritten, unless given `--quoting spark`.

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
with open(f"{c.dir}/export.csv", "w") as file:
    print("id,parent,depth,key,kind,time,body", r'1,,0,a,log,1,"C:\\src, 7"', sep="\n", file=file)
code, said = run("import", "t", file.name, *["--quoting", "spark"] * ("--control" in sys.argv), "--url", url)
saved = None if code else rootline.events(rootline.Client(url).tree("t").path("a"))["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != [rb"C:\src, 7"], f"the body was saved as {saved}")
