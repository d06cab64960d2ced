# The lines of bystanders split a bug

**Found by** a tester of the new signatures, which was a model. No release had this bug.

**How it showed.** One panic in a pool of goroutines had four texts in four runs under `GOTRACEBACK=all`, and a `known` of 0.10.0 reached only the first. The same happened if a function had logged an exception before it crashed, if Python folded a recursion, and if a sanitizer went on after an error.

**Cause.** The text took the line of every stack that had a function of the name that a reader had found. Python's `[Previous line repeated]` ended a stack, and `WRITE of size 1` passed for a prefix once it occurred twice.

**Fix.** A goroutine that waits beside one that has crashed adds nothing. A stack whose exception the text lacks gives a line only if no other does.

**Cost.** None that could be measured. A handled exception with the crash's own message still adds its line.

**Tests.** `pairs/bystanders_lines_split_a_bug.txt`. The older test of all forms holds every line still, the bystanders' too, so it could not see this.
