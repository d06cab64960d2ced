# A token from a pipe is revoked after 2 s

**Found by:** the tester of the operator's tools, a model.

**How it showed.** With `--append-token-file <(...)` the token worked, and then got 401.

**Cause.** The first reread found the pipe drained, and took it for an emptied file.

**Fix.** What is not a regular file is read once, like a variable.

**Cost.** None.

**Test.** `tokens_from_a_pipe_outlast_a_reload`; the script `token_from_a_pipe_is_revoked`.
