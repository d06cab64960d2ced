# A model's trial of the guide to SQL

## The question

Can somebody who has read only [the guide](../docs/guides/sql.md) answer the six questions that [SQL](sql.md) was built for, on a campaign of their own?

The tester was a model. It had read the guide, the README, the pages for getting started and the references of Python and the command line. It had read none of SQL's code or tests, and not the guide's own campaign.

## The campaign

[trial.py](sql-trial/trial.py) makes it, asks the questions, and compares each answer's rows with a plain walk up the parents in Python.

    rootline up --dir data &
    python journal/sql-trial/trial.py 1

The guide has a recipe for each of the six questions, so a campaign like its own would prove little. This one differs wherever a recipe makes an assumption:

| the guide's campaign | this one |
|---|---|
| A step has one event | A step has none, or up to five faults among others. A crash can lie between its step's faults |
| The target is a field of the body | It is in a nested object. A link is a list of two hosts, in either order |
| Snapshots and elections are kinds | They are values of a JSON field of one kind, and log lines have the same words |
| - | `ms` is 2000 or 2000.5 among others, which tests the comparison |

## The result

All six queries were right as first written, on three seeds. Each tree has about 200,000 nodes from four streams, and is 1,400 to 2,000 deep.

| question | rows for seeds 1, 2 and 3 |
|---|---|
| faults by the `type` in their JSON | 8, 8, 8 |
| crashes within 200 steps of a `slow_disk` with `ms > 2000` | 85, 85, 69 |
| crashes after a snapshot was sent, with no election between | 235, 232, 236 |
| crashes while a node is paused | 154, 193, 198 |
| pairs of faults that were never tried within three steps | 215, 198, 219 |
| crashes by the number of links that were cut | 6, 6, 6 |

The queries took 0.4 to 5.4 s, with a development build at a load of 75 on 32 cores. That says nothing about speed.

## What it does not show

- The queries are the recipes, adapted. The trial shows that they carry over, and not that a reader could invent them.
- One recipe does not carry over as it stands. A frame counts rows, and no frame counts steps. With five faults in a step, the pairs needed `ROWS 19 PRECEDING` where the guide has 3. The guide states its assumption, which is how the tester knew. Without a bound on a step's faults, the question would need the whole path in `array_agg`.
