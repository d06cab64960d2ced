"""A cluster of 0.7.0 has a backup. The upgrade's first step, "Back up", is run with the new program, before any node is upgraded.

Promise: CHANGELOG.md#upgrading-a-cluster makes that backup the only way back. It has the command line upgraded last, but does not
say that the way back depends on this.
Cause: crates/engine/src/backup/image.rs, Image::record, encodes the descriptor and the manifests in the new format, whatever the
store has. That record replaces the one which 0.7.0 could read, with no warning.
Expected: 0.7.0 can still restore the tree, because the new backup has kept the format or has refused.
--control takes the second backup with 0.7.0."""

# Needs: RELEASE_0_7_0

from rig_recovery import *


def old(*words):
    return subprocess.run(
        [os.environ["RELEASE_0_7_0"], *words], env=KEYS, timeout=120, check=False
    ).returncode


c = old_cluster()
store = c.url("store0")
plant(c.url("query0"), "t", ("crash", "kept"))
assert old(*backup(store, "t")) == 0
code = old(*backup(store, "t")) if IS_CONTROL else show(*backup(store, "t"))[0]
verdict(
    old(*restore(store, "t")) != 0,
    f"the new backup exits with {code}, and the running release can no longer restore any snapshot",
)
