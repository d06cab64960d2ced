# A copy takes a lone saved node for its twin, and records that

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** In a tree that 0.8.0 had imported, a copied run hung from the first step of an older one. Whole exports were then refused or doubled.

**Cause.** One node on each side was paired without doubt, but a few paths hide the other siblings.

**Fix.** For each pair with neither a record nor a key below it, a copy asks its source for the siblings, and refuses if one looks alike.

**Cost.** One request for each such parent, once. A file of some paths has no source to ask, so there it stays a limit. So it does for roots.

**Tests.** `a_copy_does_not_take_a_lone_saved_node_for_its_twin`. The script is `copy_records_a_lone_twin_for_good`.

**On the way.** Refusing whenever neither subtree fits would refuse every new branch of a trunk without keys.
