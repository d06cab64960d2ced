# Workers that had left took all of the agent's connections

**Found by** a tester, which is a model. It came with the rule that time refuses no node.

**How it showed.** Nodes below a mistyped parent had reached their limit. Then 4,096 short-lived workers each added a small one and left. After that no worker was accepted, not even one with the parent.

**Cause.** A blocked connection kept its place after it had closed, which bounds what such workers add. That took a whole place for a few bytes, and time no longer freed it.

**Fix.** It keeps its place only from 64 MiB past the limit, which is some 140,000 small nodes. The warning is now repeated every 10 s while workers are being blocked.

**Left.** Past that, the agent still fills up. An agent that refuses nothing and has finite room must block in the end. The parent can then be sent through another spool.

**Test.** `workers_that_leave_small_waiting_nodes_behind_do_not_keep_the_parent_from_connecting`.
