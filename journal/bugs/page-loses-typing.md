# Typing is lost when the filter is applied

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** "kill", Enter, " r2" gave " r2kill". Emptying the box lost letters and the `.*` switch.

**Cause.** A new filter builds the view again, and the focus came back only after its first reply, at the start of a new box.

**Fix.** A view is built and its focus and caret are restored in one step. A bar takes over what was typed into the one that asked for its filter.

**Cost.** None. The box is still a new element, so its undo history ends there.

**Test.** `test_typing_goes_on_while_the_filter_is_applied`.
