# An import or a copy hangs nodes from the wrong twin

**Found by:** a tester of the clients, a model.

**How it showed.** After a grown export was imported again, 71 of 4,401 nodes had a subtree that the source lacks. With imports and copies mixed, 7 of 8 targets had another shape.

**Cause.** Siblings that look alike were paired greedily, and then anywhere. An import neither recorded ids nor read those of copies.

**Fix.** Both [go by recorded ids](../telling-twins-apart.md), then by a real matching, and otherwise refuse.

**Cost.** Listed there.

**Tests.** `import_twins.rs`, and the property tests in `pairing.rs`. The scripts are `grown_export_hangs_nodes_from_the_wrong_twin` and `copy_after_an_import_hangs_nodes_from_the_wrong_twin`.

**On the way.** Two tests demanded the guessing. `nothing_is_added_that_the_target_has_below_a_twin` wanted two siblings found below different roots, and `nodes_that_a_stream_has_in_another_order_are_not_saved_again` wanted a file of another shape to pass with "Nothing to add". The first now demands that they share a root, and the second a refusal.
