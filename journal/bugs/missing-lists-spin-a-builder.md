# With eight of a level's lists missing, a builder never rested

- **Found by** the tester of the levels' fixes, a model.
- **Showed as** 373 writes of the levels' manifest in 10 s for an idle tree.
- **Cause.** Eight lists that were put off were due at once, since a try leaves one in their place. But a list that cannot be read stays, so eight stayed eight.
- **Fix.** Only lists that were never tried count towards the eight. The others wait for their pause.
- **Cost.** Such lists are tried again within a minute of their return, and not at once.
- **Test.** The script `eight_missing_lists_spin_a_builder`, which is run by hand.
