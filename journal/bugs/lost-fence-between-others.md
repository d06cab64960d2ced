# A lost merged fence stopped a node, and `verify` missed it

- **Found by** the project's own journal, as the rest of [the lost old fence](lost-old-fence.md).
- **Cause.** A node compared its view with the next stored fence, and took a mismatch for another history. `verify` read only the fences that were there.
- **Fix.** Before it stops, the node checks that the fences around its view follow one another, and otherwise gives `corrupt`. `verify` follows the epochs from the manifest back to the first, and `--repair` writes the newest again from the manifest.
- **Cost.** That node gives `corrupt` for the partition until the fence is back or it is restarted. An older fence cannot be made again, since nothing has its slot's number.
- **Test.** `a_fence_that_is_lost_among_others_is_named_by_verify_and_by_an_old_view`; the scripts `lost_fence_stops_an_old_view` and `verify_misses_a_lost_fence`.
