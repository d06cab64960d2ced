# One place for what lasts between the page's views

## Problem

After "Count them too", a visit to another tab turned "2 bugs, 1 new" into "1 bug, 0 new". A click on a count or on the breadcrumb dropped the comparison. The same bug had been fixed once already, for the tabs alone: each caller chose which parameters its link took along.

## Options

| option | against |
|---|---|
| Add the parameters to the links that lack them | The next link forgets them again |
| Keep the choice in memory or in `sessionStorage` | A copied link would show another view than its sender saw |
| **Every link starts from the current address** | Addresses are longer |

`bugChoice` in `links.js` reads the choice, and all six makers of links add it unless they lead to another tree. `kinds` could not simply be passed on. In the list of bugs it says what a crash is, and on a path it says which rows show. So other views carry it as `bug_kinds`.

The test walks nine routes and reloads after each click. Eight were run on the page of 0.9.0, and all failed.

## Pruned trees and other projects

- The server leaves a kind out if either tree has lost it, and the page took the total of 0 for "no crashes". It now asks again for this tree alone, and lists those bugs as not compared. Calling them new would have been a guess.
- A comparison groups both trees by the later one's rules. So the signature of a bug that is gone may not exist in the earlier tree's own list. The page shows that tree's causes if it does, and otherwise says why it cannot. No call gives causes under another tree's rules.
- On a path, Enter now leaves the filter box, so that `n` steps. A test had demanded that typing goes on there. It still does so for the lists, which have no such keys.
