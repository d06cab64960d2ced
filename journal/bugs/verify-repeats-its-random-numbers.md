# `verify` drew the same random numbers twice

- **Found by** a tester of recovery, a model, who read the code.
- **Showed as** one name for two objects that a repair had set aside. No loss was found.
- **Cause.** The repairs of a tree and of its records of copies had one seed.
- **Fix.** Each has its own.
- **Test.** `recovery/verify_repeats_its_random_numbers`, which was seen to fail without the fix.
