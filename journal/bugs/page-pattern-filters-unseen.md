# A pattern filters unseen

**Found by:** a tester of the clients, a model.

**How it showed.** In a link with both `contains` and `regex`, emptying the box left the pattern in force.

**Cause.** The box kept what was typed, and the filter kept the pattern.

**Fix.** An empty box clears both.

**Cost.** None.

**Test.** `test_an_empty_text_box_filters_by_no_text`.
