# A path jumps

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** A drag of 1 px up went 6,565 nodes down. A chip pressed on and off went to the leaf.

**Cause.** The browser's slider centres its thumb on the pointer. The address took on whatever place a filter had left.

**Fix.** A drag is measured from where the thumb was gripped. The address keeps its place until the user moves.

**Cost.** None.

**Test.** `test_the_thumb_moves_as_far_as_it_is_dragged`, `test_a_chip_pressed_on_and_off_leaves_the_place`.
