# A monotonous message takes 40 s to list

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** The two nodes with a body of 1 MB of one letter took 40 s.

**Cause.** The page's pattern ended in 2,000 letters of the body, which match at every place in it.

**Fix.** The end has 32 bytes; the digest still tells bodies apart. The same case took 0.2 s. A user's own pattern of that shape is as slow as before.

**Cost.** Messages that share their start and their last 32 bytes are told apart in the browser.

**Test.** `test_the_nodes_of_a_long_monotonous_message_are_listed`.
