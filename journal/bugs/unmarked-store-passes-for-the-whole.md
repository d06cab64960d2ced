# With its markers deleted, one of several stores passed for the only one

- **Found by** a tester, a model, as a lead.
- **Showed as** a node that started on one store of two, and marked it so.
- **Cause.** A store with no markers counted as new. To delete them is the documented remedy for damaged ones.
- **Fix.** The names of witnesses and births depend on the number and the order of the stores. A store with no markers is refused if it has one that does not fit.
- **Left.** With two stores, one node's names in four fit a lone store too. So the check misses one cluster in 64 that has had only three nodes in the last week.
- **Test.** The script `log/one_of_several_stores_passes_for_the_whole`.
