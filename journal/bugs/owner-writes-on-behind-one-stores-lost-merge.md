# An owner wrote on after one of several stores had lost a merge's file

- **Found by** a tester of the fixes to the log, a model.
- **Showed as** children of lost nodes that were acknowledged for as long as they came, and whose paths were `corrupt`. One of two stores had come back as a copy from 2 s earlier. It held a merge's file, but not the manifest.
- **Cause.** A commit [looked for unmerged slots in each store](owner-writes-on-behind-one-stores-loss.md), and let the manifest stand for all that was merged. It does so only in its own store. A log is merged within 2 s, and the witness misses a loss of under 4 s.
- **Fix.** With several stores, each commit reads the manifest and the witness in every store, and looks for the manifest's new files (`lsm/new_files.rs`). So does a node that takes a parent of another partition from its cache.
  A file is new until it was found after a raise of the witness that began after its upload. Raises come every 0.25 s meanwhile. A node that misses a new file stops.
- **Rejected.** To publish a merge only after 5 s would slow every merge. The newest file of a store cannot stand for the others, since uploads run side by side. To look for all files would stop every owner in turn over one that is lost for good.
- **Cost.** None with one store. With N, a commit and a look for another partition's parents each read the manifest and N witnesses, which a node's partitions share. For about 0.5 s after a merge they also read one byte of each of its files, in a second round.
  One run of `bench` at 15,000 nodes/s on three stand-in stores kept its rate, with 19% more requests for serving and a p99 acknowledgement of 593 ms, from 424 ms. That is a rough figure: it set a debug build against a release build, on a busy machine. The highest rate was not measured.
  An ingest node also stops, once, if something deletes a file that is still new to it.
- **Left.** Files that are not looked for: those in the first manifest that a node reads, those that are archived before it looks, and a table's files below its segments' roots.
  A store that goes back between a job's look for its files and its last swap shows only once that swap has landed. Readers do not look; they give `corrupt` when they need the file. The tree stays `corrupt` until the file is put back.
- **Tests.** `no_child_is_acknowledged_once_one_store_has_lost_the_merge_of_its_parent`, `merges_in_several_stores_stop_nobody`; the script `owner_writes_on_behind_one_stores_lost_merge`.
