"""As rebuilt_manifest_lacks_a_collected_epoch.py, but the partition's whole folder is lost, with its merged files. `recover` writes
the manifest again from the first owner's log and reports no loss. The tree then has that owner's nodes alone.

Promise, docs/operating/recovery.md: a manifest is written again from the logs if they have all that it needs. Otherwise `recover` names it.
Cause: nothing that is left in the store shows the second owner's appends.
Right: each tree has its nodes or is `corrupt`, or its status shows the loss. The control keeps the receipts and files.
"""

# By hand: it waits for a collection

import runpy
import sys
from pathlib import Path

sys.argv.append("--whole-folder")
runpy.run_path(str(Path(__file__).with_name("rebuilt_manifest_lacks_a_collected_epoch.py")))
