# A fork during the first path hangs the child

**Found by:** a tester of the clients, a model.

**How it showed.** In 4 of 94 programs, a child hung in its own first `path`.

**Cause.** It inherited the first setup of a part of Arrow half done. The import prepared only what a writer needs.

**Fix.** `warm_up.py` also decodes and checks a compressed path, a union and an export.

**Cost.** A little more work at import.

**Tests.** The script `fork_during_a_first_path_hangs_the_child`. It is a race, which it tries 80 times.
