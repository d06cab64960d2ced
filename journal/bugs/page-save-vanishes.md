# A save vanishes with its view

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** A click on a row or a chip during a save gave neither a file nor a message.

**Cause.** Leaving a view cancelled its save.

**Fix.** The save goes on, and its status moves to the foot of the page.

**Cost.** None.

**Test.** `test_a_save_goes_on_when_its_view_is_left`.
