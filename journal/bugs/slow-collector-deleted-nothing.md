# A collector that fell behind deleted nothing

**Found** in [the load of 30 billion nodes](../one-slow-machine.md#the-briefs-tree). At 20 billion the stores held 3.2 TB, of which 2.0 were live. The levels' manifest had 8,192 entries of garbage, which is its limit, and had forgotten 10,660. The stores would have been full at about 25 billion.

**Cause,** by reading. The collector first sought the files of each abandoned job, one job after another and in two rounds or more for each. Only then did it delete the files that the garbage names. That manifest listed 392 abandoned jobs, and one of the 150 stores was slow.
So a pass took minutes. By its end the manifest had forgotten the named files, and a file goes only while the manifest still calls it garbage. They were left to the search for orphans, which lists 2,000 objects a minute.

The code was the same in 0.10.0, whose load kept up. Races of late jobs now abandon more of them, and that load had no store so slow.

**Fix.** The named files are deleted at once, and beside that eight searches run at a time.

**Test.** `files_go_at_once_however_many_abandoned_jobs_are_sought_beside_them`, which fails without the fix. The fix has not run on a large tree.

**Left open.** One node still collects all of a tree's levels, with 16 deletes in flight, and a failed pass starts from its beginning.
