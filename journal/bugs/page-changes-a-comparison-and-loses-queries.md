# The page changed a comparison, and lost queries

**Found** by a model that used the page of 0.10.0 in Chromium.

| how it showed | cause | fix |
|---|---|---|
| A click on a message's count, or on Clear, changed the kinds that Bugs compared, and a new bug vanished | The tab took any `kinds` in the address for the user's choice | A choice writes `bug_kinds` when it is made, and Bugs reads nothing else |
| The offered command gave other totals | The page adds the kinds that cannot be compared | A sentence names them |
| A pruned tree's empty list promised matches, or counted "0 crashes" | The texts ignored the tree's state | They name the pruning, and promise matches only in an open tree |
| `row_number() OVER (ORDER BY id)` linked to node 1 | "id" was sought anywhere in a column's name | The whole name must be an id's |
| A long decimal was rounded, and a long text cut for good | Only whole numbers kept their digits | Every number keeps them, and a text has a button |
| A due tree was easy to miss | It was a grey word in three views, which were read once | A notice above every view has the time left, and is checked every 10 s |
| A query or an edit was lost | Only the address held it | The tab's session storage holds both |
| The SQL tab dropped the filter and Follow | It had tabs of its own | All views share `tree/tabs.js` |
| A run reset the box, and Back lost the place | Each run built the view anew | A run adds to the history in place, and a visit keeps its place |
| An error showed its line ends as `\x0a`, and an absent tree had an editor | Neither was handled | Errors keep their lines, and the view asks for its tree |
| A failed save left no message | The tree's change rebuilt the view that held it | The message moves to the foot of the page |

**Cost.** A visible tab describes its tree every 10 s. An address that is typed with `kinds` for another tab no longer sets the kinds of the bugs.

**Tests.** `test_web_sql.py`, `test_web_warnings.py`, and three tests in `test_web_comparison.py`, all in Chromium.
