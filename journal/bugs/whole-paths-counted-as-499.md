# Paths with trailers counted as abandoned

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** 3 of 3 long paths that were read whole had the status 499 in the metrics, so the alert on slow paths missed them (`whole_paths_are_counted_as_499`).

**Cause.** The end was noted only when the body gave `None`, and hyper does not poll after trailers.

**Fix.** Any frame that is not data ends the reply.

**Cost.** None.

**Test.** The script.
