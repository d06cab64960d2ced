"""The output of `rootline backup --all` goes to a program that has ended, as with `| head -1` or `| grep -q`. The backup of the second
tree is refused, since that tree was created again.

Promise R2: a backup that exits with 0 holds every acknowledged append, and can be restored.
Cause: crates/server/src/backup.rs, with_each, counts the first tree's failure to print as a failure, and returns it as the worst.
crates/cli/src/exit.rs, report, turns a broken pipe into success. If standard error is that pipe too, the later trees are not even tried.
`restore --all` has the same code.
Expected: the command exits with 0 only if every tree is in the backup.
--control reads the output."""

# Open: closed pipe hides a failed backup

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")


def back_up(with_errors):
    reader, writer = os.pipe()
    if not IS_CONTROL:
        os.close(reader)
    words, errors = [BIN, *backup(store, "--all")], writer if with_errors else None
    return subprocess.run(words, env=KEYS, stdout=writer, stderr=errors, timeout=100, check=False).returncode


def is_saved(tree):
    return call(store, "GET", f"/backups/backups/{tree}/snapshot")[0] == 200


TREES = ["a", "b", "c"]
for tree in TREES:
    plant(url, tree)
cut_short, saved = back_up(with_errors=True), list(filter(is_saved, TREES))

do(*backup(store, "--all"))
do("drop", "b", "--url", url)
plant(url, "b")
refused = back_up(with_errors=False)
verdict(
    (cut_short == 0 and saved != TREES) or refused == 0,
    f"backup --all exits with {cut_short} after saving {saved} of {TREES}, and with {refused} after a tree was refused",
)
