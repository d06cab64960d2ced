# The page and the command line guard different formulas

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** A formula behind U+0085 got an apostrophe only from the command line, and one behind U+FEFF only from the page.

**Cause.** JavaScript and Rust differ in what is white space.

**Fix.** Both take both.

**Cost.** The command line's reader of CSV now takes an apostrophe off a formula behind U+FEFF, also in a file that 0.4.0 wrote.

**Test.** `test_a_formula_behind_any_space_is_saved_as_the_command_line_does`.
