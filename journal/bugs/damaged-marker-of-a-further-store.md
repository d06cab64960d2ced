# A damaged marker of a further store needed an operator

- **Found in** the project's own journal. It is what [the fix for the first store](damaged-stripe-marker.md) left.
- **Shows as** nodes and commands that exit at their start and give the remedy. Running nodes go on, and nothing is lost.
- **Cause.** Only the first store had a second copy of its marker.
- **Rejected on paper.** To work the marker out from the others, which would accept a store of another set whose marker is damaged.
- **Fix.** Every store gets the second copy, at the next start of a node if need be.
- **Test.** `a_damaged_marker_of_a_further_store_needs_no_operator`.
