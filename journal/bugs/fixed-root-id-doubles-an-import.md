# A fixed id of the root doubles an import

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** A file's root always had the id 0, and its other ids were new each time. The second import saved all other keys again.

**Cause.** The [new pairing](../telling-twins-apart.md) took any one shared id as proof of the source.

**Fix.** Only an id as trees draw them is proof. With other ids, a node with a key, and all below it, may still be paired by its look.

**Cost.** In such files, two siblings with the same key and events that come apart are taken for one.

**Tests.** The script `import_with_a_fixed_root_id_doubles_keys`.
