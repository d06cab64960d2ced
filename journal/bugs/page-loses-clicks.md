# Clicks are lost while following

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** 3 of 10 clicks on a chip did nothing.

**Cause.** Each description replaced the chips, also between a press and its release.

**Fix.** A chip lasts while its figure changes. Chips, groups and arrivals are not updated while a button is down.

**Cost.** None.

**Test.** `test_a_press_on_a_chip_outlasts_a_redraw`.
