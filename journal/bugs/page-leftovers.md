# The page's chips, links and times misled

**Found by:** earlier testers of the page, models.

**How it showed.** On a pruned tree a chip said "1 event in the whole tree" of what was left, By message dropped kinds in silence, and a comparison or another kind made the causes an error. The link "the shortest has N steps" opened its path without the cause's marks. A time of 19 digits overprinted the kind in a diff's fork. A night without crashes showed no bug as gone (`page_leaves_out_bugs_that_are_gone`).

**Cause.** Each view read `events_by_kind` as the whole. The link was made before the causes were known. The wide column was set only in lists and paths. The kinds came from the later tree alone.

**Fix.** One function words a chip's figure, and both lists name the kinds that they leave out. A pruned tree's causes offer no choice that it cannot answer. The link takes the marks of the cause whose example is that short. The server [chooses the kinds](../what-counts-as-a-crash.md) from both trees.

**Cost.** If no cause explains the shortest crash, its path has no marks.

**Tests.** `test_web_agrees.py`, in Chromium.
