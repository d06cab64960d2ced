# Two more files are saved again after an upgrade

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** Exit code 0, and every key named two nodes. One file was imported with `--columns skip=_time,time=time` by 0.4.0 or 0.5.0. The other, imported by 0.5.0, had a listed root `seed 1` and a NaN.

**Cause.** The fixes for [namesakes](skip-takes-a-namesake.md) and [cut roots](first-parent-splits-a-root.md) changed those files' digests. The former reading shared the present header, and 0.5.0's was not looked for.

**Fix.** 0.5.0 is a third reading, looked for under both orders of siblings. Both earlier readings leave out what an earlier `skip` of a like name took. A tree that has such an import refuses the file.

**Cost.** A file that either release misread is gathered three times. A column that those releases gave to an earlier item, and whose namesake is absent, is refused until its own item comes first:
that is `_time` alone under `time=time,skip=_time`, which they took for the time. The refusal at first only advised that order, which saves the file again without its times. It now
names `time=_time`, which finds the earlier import. The same command never saved twice: 109 imports by 0.4.0, 0.5.0 and 0.5.1, in three shapes of file and three orders, were each run again.

**Tests.** `a_file_that_0_5_0_misread_is_refused_where_it_was_imported`; the scripts `import_with_two_names_alike_after_0_4_0_doubles` and `import_of_a_listed_root_after_0_5_0_doubles`.
