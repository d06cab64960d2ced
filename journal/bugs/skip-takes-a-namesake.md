# `--columns skip=_time` also leaves out `time`

**Found by:** the tester of the clients, a model.

**How it showed.** Exit code 0, and no event had a time.

**Cause.** Names are compared by their letters and digits alone, and one item applied to every column that matched so.

**Fix.** An item that spells the name exactly comes first. `skip` reaches another spelling only if no column has its own, and the column has a mark at each end where the item has one. Otherwise the column is refused as unnamed.

**Cost.** Such a file needs `skip=_time,time=time`.

**Tests.** `what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not`; the script `skipping_a_column_skips_its_namesake`.

**On the way.** Keeping `time` unasked would change the digest of a command that 0.4.0 has run, and so save the file twice.
