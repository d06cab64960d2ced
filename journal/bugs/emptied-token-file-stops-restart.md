# An emptied token file stops the next start

**Found by:** the tester of the operator's tools, a model.

**How it showed.** After the documented way to revoke a file's last token, the node ran on, and at its next start exited with "there are none".

**Cause.** A start refused any empty file, so that a secret that is missing by mistake could not leave the node open. A reread took it.

**Fix.** A start takes what a reread takes, and refuses an empty source only if the node would have no token at all.

**Cost.** None.

**Test.** `token_files_are_reread_and_no_change_opens_the_node`, which now restarts a node; the script `emptied_token_file_stops_restart`.
