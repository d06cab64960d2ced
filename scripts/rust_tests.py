"""Runs the test programs of one crate, or of all others.

`cargo test --package` would choose other features than `--workspace` does, and build everything again.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
choice = parser.add_mutually_exclusive_group(required=True)
choice.add_argument("--only", metavar="FOLDER", help="a folder of crates/")
choice.add_argument("--except", dest="left_out", metavar="FOLDER")
args = parser.parse_args()

build = ["cargo", "test", "--workspace", "--locked", "--no-run", "--message-format=json"]
messages = [json.loads(line) for line in subprocess.check_output(build).splitlines()]
programs = sorted(
    (Path(message["manifest_path"]).parent, message["executable"])
    for message in messages
    if message.get("executable") and message["profile"]["test"]
)
chosen = [(crate, program) for crate, program in programs if crate.name != args.left_out]
chosen = [(crate, program) for crate, program in chosen if args.only in (None, crate.name)]
if not chosen:
    sys.exit("no test program was chosen")

failed = []
for crate, program in chosen:
    print(f"== {crate.name}: {Path(program).name}", flush=True)
    if subprocess.run([program, "--quiet"], cwd=crate, check=False).returncode:
        failed.append(Path(program).name)
sys.exit(f"failed: {', '.join(failed)}" if failed else 0)
