# Which faults does a bug need?

## The problem

`outcomes` was silent for 556 of 700 crashes of a Raft campaign, and its "last fault there" was innocent 52 times in 133. The aim was to find the planted faults of
bugs with 30 crashes or more, and to give under 5% of made-up groups a cause, from samples of a fixed size.

Finding an association is easy. Staying silent is hard, because a search tree is no random sample: runs share their ancestors' faults, the search favours some faults, deep nodes
have more faults above them, and runs may all end in the same way.

## The method

It is a case-control study on the last 128 faults above 300 crashes, 1,500 random nodes, and the ends of up to 400 runs. A pattern is up to three faults, with a span between them, a window
above the node, and perhaps an order or a common target. Its evidence is a two-sample likelihood ratio, and its cost about the logarithm of the number of patterns like it.

- **A crash is a trial only for faults that are its own.** If a fault that an earlier crash of the sample shares already gives it the pattern, it says nothing new. Controls are counted in the same way.
- **Controls are weighted to the crashes' depths.**
- **Two more groups can overrule a pattern:** the ends of runs, and the crashes' own ancestors. If the crashes follow a fault that ends every run, the ends become the main controls.
- **A pattern is refined among the nodes that have it.** That finds a second fault which few unrelated crashes show, and splits "A with B or C".
- **The explained crashes are removed,** and it starts again.

## The campaigns

`statistics/campaign.rs` plants eleven sorts of bug under six searches, with random rates, vocabularies and lengths of runs. It also makes five sorts of causeless group: random nodes, random ends,
deep nodes, the ends below a few nodes, and one lineage. The method was tuned on the seeds 1,000 to 2,719, and one choice was tried on those from 50,000. The figures are of 594 campaigns with
seeds from 100,000, run once: `rivals/causes/compare.sh 100 9`, whose output is in `results.txt` there. "Found" means exactly the planted set.

| method | found, of 518 | bugs that also got a wrong set | made-up groups with a cause, of 594 |
|---|---|---|---|
| The most common last fault | 7.9% | 50% | 28% |
| Faults among the last 16 of nearly every crash | 24% | 48% | 51% |
| Each distinct fault node as a trial, as first proposed | 85% | 27% | 30% |
| **The chosen one** | **90.5%** | **5.7%** | **0.3%** |
| ...with each run as a trial | 91.3% | 13% | 24% |
| ...without matching by depth | 90.7% | 5.4% | 7.6% |
| ...without the ends | 89.0% | 8.7% | 20% |
| ...without the ancestors | 90.9% | 5.7% | 0.8% |
| ...without the least odds ratio of 3 | 90.2% | 5.9% | 0.5% |
| ...without refinement | 74.7% | 20% | 0.3% |
| ...without spans | 89.0% | 6.7% | 0.3% |
| ...with a cost of 3 for a claim, not 5 | 90.7% | 6.9% | 1.0% |
| The chosen one, where targets have names that are not masked | 88.4% | 6.2% | 0.7% |

The rivals were written quickly and not tuned. The third got neither ends nor depths, so its row does not show the best that the idea can do. With named targets and no families, nothing is found
by construction, since each fault then has five names.

A second generator, `rivals/causes/holdout.py`, was written after the method's core was fixed, and runs through a real cluster. Its faults last and have recoveries, its bugs depend on that state, and a corpus guides
its search. Three seeds showed too few crashes, so its bugs were made more likely. Twelve new seeds of a million nodes then gave **92 of 94 planted sets, and a cause for none of 423 made-up groups**. Both misses were late crashes
with 11 and 16 origins. One got silence, and one a wrong triple. The same model wrote both generators and the method, so they may share a blind spot.

## On a real Raft library

`rivals/causes/raft` runs five nodes of the `raft` crate under 15 types of fault, in an application with six planted sets of faults. No crash is scripted: a slow disk and a kill lose entries,
and the library panics later. Each seed draws the faults' rates and the search, and makes two million nodes. `judge.py` asks a real cluster. The table counts the planted sets with 30 crashes or more
that were named exactly. Bold figures are of seeds that had not been seen when that step was made.

| method | seeds 1 to 12 | 13 to 24 | 25 to 36 | the first generator: found, wrong set too, made-up |
|---|---|---|---|---|
| As above | **32 of 34** | 35 of 42 | **27 of 33** | 90.5%, 5.7%, 0.3% |
| With triggers | 34 of 34 | **35 of 42** | | 90.5%, 6.2%, 0.3% |
| And with readier refinement, as it is now | 34 of 34 | 39 of 42 | **29 of 33** | 91.9%, 5.7%, 0.3% |

- **Triggers.** A checkpoint on a full disk is found by the next restart, up to a thousand steps later. One span cannot say that two faults are close and the third is not, so the answer was only `kill`.
  Now the last of three faults may lie outside the span. Only the newest such fault counts, so some of these crashes still get a second cause that is just `kill`.
- **Readier refinement.** Thirteen ancestors overruled a second fault that 99% of 295 crashes had. They now have no say once a cause holds, and a refinement costs 4 in place of 7. The two were not measured apart.
  They put an innocent third fault into two causes of seed 4.

Three of the last four misses name one of the two faults, with 3 to 16 unrelated crashes. In the fourth, a rare cause shares its message with a common one.
`judge.py` also counts `duplicate_messages` with `pause` as wrong, but that is a way to the same bug which had not been planted: in seed 2, all 257 such crashes with no `transfer_leader` above them have a `pause`.

## Where it misses the aim

These are of the first generator, before the two changes above.

| campaigns | found |
|---|---|
| ten or more unrelated triggers | 463 of 489 |
| five to nine | 6 of 20 |
| one to four | 0 of 9 |
| the search reruns from its crashes' ancestors | 84 of 118 |
| the crash comes with a check at the end of a run, at any distance | 22 of 39 |

Thirty crashes are not enough if they descend from four triggers. Counting each run finds only four more of 518 and names a quarter of the made-up groups, so silence was chosen. A cause
reports its `unrelated` crashes for the same reason. In several of the last row's misses that were read, the planted pair lay above nearly every node, so there was no association to find.

Not tried: using the branches that leave a crash's path before its trigger, as `outcomes` does; and taking every place in the controls' histories as a control, which should help where a pair is rare and a third fault is in doubt.

## Wrong guesses

- **A crash is new evidence if its nearest match is its own.** In one lineage every crash has the pattern through the trunk, and those with a nearer match too were counted as successes that could not have failed.
  Asking that no shared fault matches took made-up groups from 29 of 594 to 3.
- **A pattern must also be significant against the other controls.** They are few, so "one of three common faults" was overruled by chance, and 135 of 147 were found. Now they overrule only where they have the pattern
  about as often as the crashes, and the next best pattern is tried. That found 108 of 109.
- **The ancestors do nothing.** On one set of seeds it was 4 false groups against 6, and they were removed. On the next it was 1 against 7, and they came back.
- **Counting the controls' shared faults once would rescue campaigns that chase their crashes.** It gained 6 of 149. Most of the rest have too few distinct first faults.
- **Faults must be stored with the samples.** Reading them by path queries took 1.8 s cold on [a billion nodes](bug-table.md), and works for any kinds.

## Cost

The statistics take 0.14 s at the median and 1.1 s at most, on one core. Trying combinations on 300 controls first halved that, and changed no figure. With a fault in every eighth step, a development build on
a machine with a load of 60 to 75 took 2.7 to 2.9 s of CPU cold and 1.0 to 1.3 s warm. Its wall times were 4 to 7 s cold and 2.7 to 5.5 s warm. A release build on a machine with a load of about 30 answered 74 first questions on the Raft campaigns in 0.7 s at the median and 4.2 s at most.
Triggers add about a seventh to the statistics.
