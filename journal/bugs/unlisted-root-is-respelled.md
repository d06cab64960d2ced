# `--roots unlisted` respells a key

**Found by:** earlier testers of the clients, models.

**How it showed.** The root `1.0` was saved as `1`, and merged with the roots `1.00` and `1`.

**Cause.** A parent that is no node's name is tried again as a whole number, and the root was made from that spelling.

**Fix.** The root is made from the parent as written.

**Cost.** Where a data frame wrote `1.0` for a root `1` that has no row, its key is `1.0`.

**Test.** `an_unlisted_root_has_its_key_as_written`.
