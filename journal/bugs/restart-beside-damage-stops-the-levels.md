# Beside a damaged file, each restart of a small compact node stopped the upper levels

- **Found by** the tester of the levels' fixes, a model.
- **Showed as** no new spans for minutes after the restart, in four runs of four.
- **Cause, as read.** The patience with damage begins anew at a start, so each try of what was put off failed. It was claimed again at once, before other work, whose room it took.
- **Fix.** [New work is claimed first](retries-starve-the-levels-windows.md). The script was run once after that change, on two cores, and passed.
- **Left.** Such a try still fails and is claimed again until the patience ends.
- **Test.** The script `restart_beside_damage_stops_the_levels`, which is run by hand.
