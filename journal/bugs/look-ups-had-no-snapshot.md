# A look-up of keys found a child without its parent

**Found by:** a tester of the core, a model.

**How it showed.** With one slow read of a manifest, a look-up of two keys gave the child and no parent (`look_up_finds_a_child_without_its_parent`).

**Cause.** Look-ups proved each partition's end at another moment, and then read views that went on growing.

**Fix.** One key, many keys and a union by keys all go through `Tree::look_up`. It takes a snapshot's cut, and afterwards leaves out what the views hold beyond it. It skips the check for lost parents, so that a path by key still answers where a path by id does.

**Cost.** A read of the descriptor beside the others. Under load, up to two more readings of the logs' ends, as for every other question across a tree.

**Test.** `a_look_up_never_finds_a_child_without_its_parent`.
