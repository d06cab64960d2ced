# Failing seeds, and checks that had been fitted

## The seeds

Any change moves a seed, so each was traced on 0.3.0, and its cause got a story that fails without the fix.

| seed | cause | fix |
|---|---|---|
| 9006479, 2003212 | A fence landed late in an idle partition. A description counted it as a file until it was merged | Fences never count |
| 3103444 | The walk down a subtree asked for each branch's next block in turn: 32 s without a cache | Side by side. The story's 40 branches took 5.5 s, and now under 4 |
| 3100571, 3101909, 3102116 | They pass on 0.3.0, and how they had failed is not recorded | None. They are listed |
| 1011879, once moved | A window located a stream's blocks one after another: 46 s for 278 spans without a cache | A long stream is located in parts |

## The checks

| check | what was wrong with the system | now |
|---|---|---|
| a subtree's count reads under a sixth | It resolved the path to the subtree's top, a third of its bytes, to tell which hits are under it. The walk had those nodes already | restored |
| no late move in balancing | Moves end just short of the least gap, and noise then crosses it | restored |
| table files of two rows | See below | restored, in a quarter of the seeds |
| 80 requests for a small tree | See below | **not met** |

### Late moves

A model of the balancer, 30 random clusters of 16 nodes and 64 partitions, each measure off by up to 5%:

| rule | runs with a late move | mean share of capacity |
|---|---|---|
| as it was | 10 | 0.927 |
| once settled, 1.5 times the least gain | 8 | 0.921 |
| **once settled, 1.5 times the least gain and gap** | 0 | 0.918 |
| half of both for 45 s after a move | 0 | 0.948 |

I first blamed the gain; it was the gap. The last rule balances best, but with measures off by 20% it moved partitions in 76 rounds where the old
one did in 42. A move stops appends, so the rule that can only move less was chosen. It costs the test's 256 partitions 0.89 of capacity, for about 0.93.

### Files of two rows

Three bounds counted files where memory is what matters. A merge rewrote two files at once, and moved four down however overfull a level was.
Only a backlog of ripe files made it larger, and never for large rows. Each is now in rows or bytes, and files of the usual size get about
what they had. The last search for orphans then took 14 s of the 90, reading labels 32 at a time and in order; it now reads 128 in any order.
Seed 6001014 then found that `verify` read a table's files one at a time.

Two of 12,000 seeds were still busy after 90 s, since a merge took a quarter of the backlog, and less near a list's end. It now takes all that
memory holds. Over 68 heavy seeds with such tables, the last write came 12.7 s after the faults on average, from 19.3 s, and 87 s at worst,
from 99 s. The levels also changed between those two runs. The worst seed is still close to its limit.

### Small trees

The story took 162 requests a tree on the way. Of one tree's: about 55 are the keeper polling, mostly through the grace period; 28 are a second pass, by
the sweep, over a tree that a nudge had settled; 28 read the descriptor, in part for those two; 20 begin the levels. Reaching 80 needs a keeper that sleeps until
it is nudged or garbage is due, and a sweep that skips what was kept since the members changed. That came with the new keeper (see [write-path.md](write-path.md)): it now proves the log only after a nudge, and takes a sweep's request
as part of the visit that is running. The story takes 73 requests a tree, and its bound is 80 again.
