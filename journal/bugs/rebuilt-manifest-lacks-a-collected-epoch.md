# A rebuilt manifest can lack an epoch whose log was collected

- **Found by** a tester of the core, a model.
- **Showed as** 2 of 5 nodes, with no error, after the loss of a manifest, its watermark and its last receipt, or of the whole folder. The first owner's log was still there, and the second's was collected.
- **Cause.** Without a watermark, a rebuild takes it that nothing was collected, and so takes the epochs that the logs have for all.
- **Not fixed, and not tried.** With the whole folder gone, the store has the bytes of one in which the second owner never wrote. If a merged file is left, its blocks do show the later pieces, as `later_runs::rule_out` finds before a cut. But that reads every file whole, and a node would do it for up to 15 minutes of a busy partition's merges. A fix should read only their heads.
- **Test.** The script `log/rebuilt_manifest_lacks_a_collected_epoch`, which is expected to fail.
