# A rebuilt manifest can lack an epoch whose log was collected

- **Found by** a tester of the core, a model.
- **Showed as** 2 of 5 nodes, with no error, after the loss of a manifest, its watermark and its last receipt, or of the whole folder. The first owner's log was still there, and the second's was collected.
- **Cause.** Without a watermark, a rebuild took it that nothing was collected, and so took the epochs that the logs have for all.
- **Fix.** Before a manifest is written again, the heads in the folder's merged files are asked for a piece past the logs' last. If one has it, the tree is `corrupt`, and the error names the manifest and that file. `later_runs::rule_out` now uses the same code, in `log/partition/merged_files.rs`, and no longer reads files whole.
  - The files are listed before the logs are read, so a merge that runs meanwhile shows no piece that the logs seem to lack.
  - If neither the record of the first commit nor the descriptor says that the partition was written, the files are not asked. They are late uploads in a copy of the store from before the first append. Any later copy has a manifest, and needs no rebuild.
- **Rejected.** To answer "no rebuild" with no error. `recover` would then not name the file, and a running node could take the missing manifest for a store that has gone back, and stop.
- **Cost.** Three reads for each merged file, only when a manifest is lost. A late upload that still lies in the folder when a young manifest is lost refuses the rebuild until it is deleted, as the error says. A table or an archived run in the folder counts in the metric of damaged reads, and is passed over.
- **Still open.** With the whole folder gone, the store has the bytes of one in which the second owner never wrote, so no reader can tell. A fix needs a new record outside the folder. The same holds if the merged files are lost or damaged too, or both records of the first commit.
- **Tests.** The stories `no_manifest_is_written_again_from_logs_that_lack_merged_nodes`, which failed without the fix, and `late_uploads_in_a_copy_from_before_the_first_append_hold_no_recovery_up`. The script `log/rebuilt_manifest_lacks_a_collected_epoch`. The script `log/lost_folder_hides_a_collected_epoch` is expected to fail.
