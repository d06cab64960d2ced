# A delete trusted a manifest from before an outage

- **Found by** the simulation's seed 3000000000031, when a change to the collector, which was not kept, had shifted its history.
- **Showed as** two slots that were deleted from a copy which needed them, and a `corrupt` tree. The deletes were sent after the restore, with no replica lag to guard against that.
- **Cause.** The gate read the manifest and the witness side by side. The manifest came, and the witness's read was repeated through the outage. The copy was too young for the witness to show it.
- **Fix.** If any request has failed meanwhile, the manifest is read again.
- **What failed.** Always reading it after the witness made deletes too slow for `a_folder_that_takes_long_to_list_…`.
- **Left.** A read of the witness that only stalls through a restore, while no request of the node fails, still leaves the manifest older than the restore. It was not run.
- **Cost.** One more read for a look that meets a failure.
- **Test.** `no_delete_trusts_a_manifest_from_before_an_outage`. The seed has another history without that change.
