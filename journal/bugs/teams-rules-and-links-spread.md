# A team's rules and links reached other teams

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** An operator's next rule put a team's mask on all trees, and removed another team's (`limited_tokens_rule_spreads_to_other_trees`). A mark without a link copied another team's (`marks_link_leaks_to_another_team`). A full project refused removals (`full_project_cannot_be_emptied`).

**Cause.** Whole lists and links were read under one scope and written under another. A withdrawal replaced only marks of its own tree.

**Fix.** Each rule is an entry with its own scope, and a call writes only the difference. A link is inherited when it is read, among the marks that the reader may see. A withdrawal replaces all marks within its scope, and a change that does not grow the record is always taken.

**Cost.** An operator removes a team's rule only through a tree that has it.

**Test.** `a_teams_rule_stays_in_its_trees_whatever_an_operator_adds_or_moves`, and the scripts.
