# A recovery gives up merged nodes for an older manifest (open)

- **Found by** a tester of the fixes, a model.
- **Shows as** 20 of 20 merged nodes given up with status 0, beside their sound file, after the manifest alone has gone back.
- **Cause,** by its finder's reading. Before slots are collected, the watermark is raised only to version 1. So the older manifest passes, and its collected slots look lost. A recovery looks for runs that it cannot account for only if the manifest is absent.
- **Not tried yet.** Raise the watermark to the version that let the slots go.
- **Test.** The script `recovery/recover_gives_up_merged_nodes_for_an_older_manifest`, which is expected to fail.
