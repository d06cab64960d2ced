"""`import` refuses a JSON array and advises jq, whose version 1.6 rounds integers past 2^53.

Expected: the array imports exactly, or the advice changes no value. Shows only with jq 1.6, which Debian 12 and Ubuntu 22.04 have.
"""

# Needs: jq

from rig import *

c = Cluster(*SMALL, *INSTANT)
rows = json.dumps(
    [
        {
            "key": 9007199254740993,
            "parent_key": None,
            "kind": "log",
            "time": 1799213642000000003,
            "body": "boot",
        }
    ]
)
cli = lambda *words, text=None: subprocess.run(
    [BIN, *words, "--url", c.url("query0")], input=text, capture_output=True, text=True
)
first = cli("import", "t", "-", text=rows)
print(first.stderr.strip())
if "jq -c" in first.stderr:
    cli(
        "import",
        "t",
        "-",
        text=subprocess.run(["jq", "-c", ".[]"], input=rows, capture_output=True, text=True).stdout,
    )
saved = cli("export", "t", "-o", "-", "--format", "jsonl").stdout
print(saved.strip())
verdict(
    saved and not ("9007199254740993" in saved and "1799213642000000003" in saved),
    "following the refusal's advice changes a key and a time",
)
