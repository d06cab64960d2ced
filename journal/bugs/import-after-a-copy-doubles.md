# An `import` after a copy doubles nodes

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** Paths were copied into a tree, and their export was imported there. Every node was saved again.

**Cause.** An import knows its nodes by a stream that is named after them. Copies had used that stream in 0.4.0, and now each opens its own.

**Fix.** A copy seals that stream. An import that meets the seal goes on as a copy from its file, so it takes its turn and adds only what is missing.

**Cost.** A copy ranks its nodes as an import does, and opens one more stream. Such an import reads the whole tree. An import of 0.4.0 fails on the sealed stream.

**Test.** `an_import_finds_what_a_copy_of_the_same_nodes_has_saved`. `an_import_and_copies_of_the_same_nodes_may_race` guards the seal, and passed before whenever the import came first.

**On the way.** Sending a first copy through that stream again would not do: the next copy may seal it half way, and a copy in several steps never uses it.
