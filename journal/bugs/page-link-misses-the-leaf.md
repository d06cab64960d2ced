# A link made at the leaf does not show it

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** With an early row marked, the crash was off the screen in a shorter window.

**Cause.** The place was the depth at the top of the screen.

**Fix.** With the leaf in view it is `top=leaf`.

**Cost.** None.

**Test.** `test_a_link_made_at_the_leaf_shows_it_in_any_window`.
