# A new command's backup took the way back from an upgrade

- **Found by** a tester of the operator's tools, a model.
- **Showed as** a running release that could no longer restore any snapshot.
- **Cause.** A backup encodes its records in the command's format.
- **Fix.** `backup` refuses to run beside older nodes, as the commands that write to the store do. All refuse a store of a later format, whose objects they would take for damaged.
- **Cost.** A nightly backup fails if its command is upgraded before the nodes. Once the older nodes have stopped, the new command still replaces their snapshot.
- **Tests.** The script `recovery/new_backup_takes_the_way_back_from_an_upgrade`.
