# A finer rule gave one part of a pruned bug the whole count

**Found by** a model's reading, and by a tester of triage, a model: `triage/pruned_baseline_adopts_a_new_bug`.

**How it showed.** Two crashes with HTTP 503 were kept and five with 409 removed. After `--keep 'HTTP \d+'` the tree had seven of 503. With none kept, the bug took the name of tonight's new one, and the gate passed.

**Cause.** One heir was taken for a renaming.

**Fix.** Under rules that may split it, the bug stays whole unless all its crashes are left. Only the parts that remain count as not new. It also keeps its `shallowest` now.

**What is left.** A bug that 0.8.0 pruned is still [most often](pruned-baseline-adopts-by-its-text.md) renamed after its one heir, or the upgrade would make nearly all of them new. `count_against` of a part counts only the crashes that remain.

**Tests.** The script, and `marks::a_finer_rule_gives_no_part_of_a_pruned_bug_the_whole_count`.
