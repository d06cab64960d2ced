"""`rootline path ... -o /dev/fd/1 >> log` replaces the log: what it held is gone, and so is all that the caller writes afterwards. The exit code is 0.

Promise (cli.md): exit 0 means done. No command says that it erases what others have written to its standard output.
Cause: `Draft::create` in output/draft.rs follows the descriptor's link to the log, and renames its draft over that. /dev/stdout is a link to the same place.
Do not try that name twice as root: once the log is unlinked, the code falls back to the name as given, and would replace /dev/stdout itself.
Expected: the path between the earlier and the later line, as with `-o -`, or a refusal.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT)
ingest = c.url("ingest0")
must(ingest, "PUT", "/v1/trees/t")
append(ingest, "t", [node(stream(ingest, "t"), None, ("crash", "disk full"), key="a")])


def keeps_the_log(output):
    with open(tempfile.mkstemp(dir=c.dir)[1], "a") as log:
        print("earlier", file=log, flush=True)
        code = subprocess.run(
            [BIN, "path", "t", "--key", "a", "-o", output, "--url", ingest], stdout=log
        ).returncode
        print("later", file=log)
    text = open(log.name).read()
    print(output, "exit", code, repr(text))
    return text.startswith("earlier") and text.endswith("later\n")


assert keeps_the_log("-")
verdict(
    not keeps_the_log("/dev/fd/1"),
    "the file behind standard output is replaced, and its other lines are lost",
)
