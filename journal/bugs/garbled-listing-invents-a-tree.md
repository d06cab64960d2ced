# A garbled listing invented a tree

- **Found by** a tester of the core, a model.
- **Showed as** a name in the list of trees that had never existed.
- **Cause.** A listed used name with no listed descriptor counted as a tree that had lost it. Listings have no checksum.
- **Fix.** Both objects are read for such a name.
- **Test.** The script `log/garbled_listing_invents_a_tree`.
