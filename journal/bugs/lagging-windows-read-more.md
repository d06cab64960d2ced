# Windows that lagged read more

**Found by** a model that traced the lag on nine machines.

**How it showed.** Windows read 100 bytes a node once they lagged by a minute, and 53 before.

**Cause.** A partition's run that was a minute old was cut into slices by time. Its files are sorted by id, so each window with a slice read nearly all of it.

**Fix.** Only a run that also spans over a minute is sliced, and those of an earlier release. A busy partition's runs span seconds.

**Cost.** Levels that are built again from a busy tree's runs get windows as ragged as live ones.

**Test.** `windows_that_lag_by_minutes_read_no_more_than_others`.
