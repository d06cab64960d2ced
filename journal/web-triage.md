# The page as a tool for triage

## Problem

The 0.2.0 page read one path well and did little else. A trial in Chromium with 3,000 crashes of five messages found twenty faults. The data
was always right; the page lost the user's place, hid the crash, and kept stale answers. Most came from five causes.

| cause | faults | cure |
|---|---|---|
| The address was written by a timer, and held both the mark and the top row | a link of the previous place; the mark lost after a change of filter or window; a search that forgot its pages | Views register a function that says where they are. It runs before every click, submit and blur. A mark in view is the place, and `top` is then left out |
| Only a new address asked the server | a second look-up or Filter did nothing | The same address builds the view again, and descriptions are not cached |
| "The end" meant the last pixel, and "some events" the first twenty | the crash was hidden, or scrolled past | A jump aligns on the crash's line and holds until the user scrolls. Long nodes show their ends and what stands out |
| An error was final | no recovery | Every retryable notice retries once the health check passes |
| Fixed columns | 10 to 25 characters a line | Below 760 px of pane, the body flows on from its kind: about 60 characters in a diff at 1280 px, 34 on a phone |

## Which fork to name

The outcomes call gives the crashes and passes below each fork. The obvious rule, the largest jump in the share, was rejected on paper: the last
fork before any crash goes to 100% of one run, so it wins on nearly every path. On a long trunk with many small branches there is not even a jump.
In the test tree (400,000 deep, 7,892 runs, a kill at depth 291,337, 12% crashing before it and 93% after) the share climbs smoothly from 34% to
94%, because the runs before the kill drop out one at a time.

Two rules were built, and both named depth 291,337 exactly.

| rule | for | against |
|---|---|---|
| the largest G statistic of a fork's subtree against the rest of the tree | also finds a rise from 1% to 30% | needs a threshold, which thousands of forks pass by chance; hard to explain |
| the largest lead of crashes over passes | one sentence; the command line uses it | silent unless most runs below some fork crash |

The page uses the second, because a page and a command that name different depths for one crash would be worse than either. The lane still shows
a smaller rise. The first rule was `2 * (fit(below) + fit(outside) - fit(root))`, where `fit` sums `n * ln(n / runs)` over crashes and passes.

The outcomes mix all messages: a path that leaves the trunk just above a bad subtree is credited with that subtree. Counting one message against all
passes would need a filter for each kind, which the call lacks.

## Smaller choices

- **Ordering groups in the browser.** The server sends all groups, largest first, and each has its depth and time. Sorting there makes a change of order
  instant and costs a reply of all groups. An `order` parameter would pay off only with very many distinct messages.
- **A group's members** are a search with an anchored, escaped pattern. `contains` would also match longer messages.
- **A frozen node.** Cutting the timeout would fail slow, honest queries. Failing a request when a health check is silent was rejected too, since the
  check queues behind the browser's six connections. So the check only raises a banner, and the request goes on.
- **Verdicts** are a children call for each crash on the screen. My first version gave each its own error notice. The test that kills nodes under a follower
  found sixteen alerts at once; they now fail quietly and retry.
- **Copying a cut trace.** Keeping whole bodies in the page under a CSS clamp would lay out up to 4 MiB for each row. The page keeps the excerpt, and
  widens a selection on the copy event.
