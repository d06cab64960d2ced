# The manual's command to go back to a copy kept later objects

- **Found by** the tester of the operator's tools, a model, with the real AWS command line.
- **Showed as** a tree that stayed dropped, or was `corrupt`, after `aws s3 sync --delete` had exited with 0.
- **Cause.** That command skips an object of the same size whose version in the bucket is newer, as descriptors and the records of logs' ends often are. The manual had it for emptying the prefix.
- **Fix.** The manual gives `aws s3 rm --recursive` and `aws s3 cp --recursive`. The program cannot mend this: the store is then a mixture that it never wrote.
- **Test.** The script `sync_with_delete_keeps_later_objects`, which runs the manual's commands. With `--sync` it runs the old one, and fails.
