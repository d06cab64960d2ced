"""0.8.0 copies the crashes of two campaigns into one tree. After the upgrade the second command is repeated, as by a daily job. It saves a
crash again, with status 0 and no warning. Its key then names two nodes, so `rootline path` fails for it, and its bug counts one crash more.

Promise: I14 (cli.md: `copy-paths` "adds only what the target lacks", and a key that the target has with another parent "gets a warning").
Cause: crates/cli/src/import/target/origins.rs, `pair`. It drops a recorded pair that 0.8.0 made away from its parent, and so all pairs below it.
The target's nodes still become `Taken`, so `first_misplaced` in overlap.rs sees no clash. journal/telling-twins-apart.md lists the added node
as a cost, but not the keys or the silence.
Expected: nothing is added, or else the command refuses or warns.
--control: 0.8.0 repeats the command.
"""

# Needs: RELEASE_0_8_0

import rootline
from rig_clients import *

OLD = os.environ["RELEASE_0_8_0"]
c, url = small_cluster()


def copy(program, day):
    words = [program, "copy-paths", day, "open-bugs", f"{day}-disk", f"{day}-net", "--url", url]
    done = subprocess.run(words, env=KEYS, capture_output=True, text=True, check=program == OLD)
    print(done.stderr.strip())
    return done.stderr


for day in ("monday", "tuesday"):
    with rootline.Client(url).create_tree(day).writer() as w:
        root, booted = w.append(None, key="start"), None
        for fault in ("disk", "net"):
            if day == "tuesday" or not booted:  # Monday's runs fork after the boot, and Tuesday's before it.
                booted = w.append(root, [("log", "booted")])
            w.append(w.append(booted, [("fault", fault)]), [("crash", "")], key=f"{day}-{fault}")
    copy(OLD, day)

said = copy(OLD if CONTROL else BIN, "tuesday")
keys = Counter(row.get("key") for row in nodes_of(url, "open-bugs"))
doubled = [key for key, count in keys.items() if key and count > 1]
verdict(doubled and "warning" not in said, f"the repeated copy has saved {doubled} again, with no warning")
