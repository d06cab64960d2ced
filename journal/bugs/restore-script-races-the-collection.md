# A script raced the collection of the log

`stored/single_tree_restore_leaves_stale_caches` failed once in CI: the node that it calls lost was answered with 200.

The answer was right. `recover` had found the node's slots in `log-b/`, and written them to `log-a/` again. The script slept for 140 s and assumed that the log was gone. In four traced runs, the last copy went after 138.0 to 139.5 s.

The script still sleeps as long, and then waits until those slots are gone. Its verdict is unchanged. [A second reader](../changed-tests.md#a-reading-of-the-changes-since-f34497fd) found it as strict. The collection was not timed on aa65aa52.
