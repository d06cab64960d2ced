# The garbage of a rebuilt manifest was never collected

- **Found by** seed 2500700006381.
- **Showed as** a compact node that still read an idle tree's descriptor every 4 s after 90 s, and deleted none of its replaced files.
- **Cause.** A collector remembers when the manifest's list of garbage reached each length. The manifest was lost and written again, with an empty list. The collector kept asking for the old length, which the new list never reached, so its visit never ended. Had the list reached it, files would have gone with no grace period.
- **Fix.** It forgets what lies past the end of the list.
- **Wrong guess.** A `manifest_refresh` of 60 s, which this seed shares with two that were never traced.
- **Cost.** None.
- **Test.** `the_garbage_of_a_manifest_that_was_written_again_is_collected`, which fails without the fix as the seed did.
