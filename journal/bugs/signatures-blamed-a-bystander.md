# Signatures blamed an idle thread, libc or the innocent lock

**Found by** testers of the gate, which were models.

**How it showed.** Under gdb a crash was placed in the newest thread, under Clang in `fread`, and an inversion of locks in the function whose order was right.

**Cause.** The readers took the first frame that their short list of libraries lacked.

**Fix.** Threads that have not crashed are left out. A frame that may be a library's comes with its caller. Both orders of locks count, and so does the function that freed the memory.

**Wrong guesses.** That a frame with a line is the program's. libc has lines too once its debugging package is installed, so its distance in memory counts as well.

**Cost.** A function named like `die` comes with its caller, so each caller is a bug.

**Tests.** `pairs/frames_of_real_tools_are_dropped.txt`.
