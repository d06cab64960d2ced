# A delete trusted a manifest from before an outage

- **Found by** the simulation's seed 3000000000031, when a change to the collector, which was not kept, had shifted its history.
- **Showed as** two slots that were deleted from a copy which needed them, and a `corrupt` tree. The deletes were sent after the restore, with no replica lag to guard against that.
- **Cause.** The gate read the manifest and the witness side by side. The manifest came, and the witness's read was repeated through the outage. The copy was too young for the witness to show it.
- **Fix.** If any request has failed meanwhile, or the manifest has waited 0.1 s for the witness, it is read again.
- **What failed.** Always reading it after the witness made deletes too slow for `a_folder_that_takes_long_to_list_…`.
- **A second case**, which the first fix had left: a read of the witness that only stalled through the restore. A story showed the same loss.
- **Left.** With `--replica-lag 0`, a restore in that 0.1 s, or while the manifest's reply or the delete is on its way.
- **Cost.** One more read for a look that meets a failure or a slow witness.
- **Test.** `no_delete_trusts_a_manifest_from_before_an_outage` and `no_delete_trusts_a_manifest_from_before_a_stall`. The seed has another history without that change.
