# A recovery overlooked damage in a large tree

- **Found by** the developer of the recovery's fixes, a model.
- **Showed as** status 0 beside a flipped bit in a merged file, in a tree of over 64 MiB.
- **Cause.** A failover waits for the command, so it only listed such a tree's files.
- **Fix.** It first recovers the logs of all trees, and says that the nodes can be started. Then it reads every merged file. The limit is gone. `--auto-recover` does only the first part.
- **Cost.** The command reads the whole store before it exits.
- **Test.** The script `recovery/recover_overlooks_damage_in_a_large_tree`.
