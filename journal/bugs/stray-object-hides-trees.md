# A foreign object under `catalog/` hid all trees

- **Found by** a trial of public reports, by a model.
- **Showed as** `corrupt` from `trees` and `status`, for a `.DS_Store`.
- **Cause.** Every listed key was read as a descriptor.
- **Fix.** Keys that no tree can have are left out of the listing.
- **Cost.** None.
- **Test.** `an_object_that_is_no_descriptor_hides_no_tree`; the script `stray_object_hides_all_trees`.
- **Left.** A foreign object with a valid tree name looks like a damaged descriptor, and the error names it.
