# A backup lacked a project's rules and marks

- **Found by** a tester of the operator's tools, a model.
- **Showed as** a returned bug that passed the gate after a restore, since its project had had no tree at the last backup. And a killed backup left a snapshot with no project.
- **Cause.** Projects were reached only through live trees, and were copied after the commit.
- **Fix.** They are copied just before the commit. `--all` also copies each project that has no tree, into the folder of its own name, and restores it from there.
- **Cost.** Two more listings.
- **Tests.** The scripts `recovery/backup_all_leaves_out_a_project_without_trees` and `recovery/killed_backup_has_a_tree_without_its_project`.
