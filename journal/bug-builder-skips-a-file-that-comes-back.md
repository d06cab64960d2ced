# The levels lack the spans of a file that was missing for a while (open)

- **Found by** the simulation's seeds that lose objects, and then by the recorder's `loss.py`, which fails on it.
- **Shows as** `damaged level: rows are missing` after a lost data file has been put back. No answer is wrong, and `verify --repair` builds the spans.
- **Cause.** A builder leaves out the nodes that it cannot read, so that one damaged file does not stop the levels. It keeps no note of them.
- **Not tried,** for lack of time. Failing the job would stop all building until the file is back. A list of such nodes in the levels' manifest could be tried again later. The seeds repair the levels after such a loss.
- **Test.** The script `builder_skips_a_file_that_comes_back`, which is expected to fail.
