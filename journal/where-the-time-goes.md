# Where the time goes

## The question

On the brief's tree, 30 billion nodes with a key on each, how far is the main job from what the hardware allows, and what fills the gap? That size has never been run with keys.
One machine cannot say: the tree takes 2.5 TB, and its disk holds under 0.1. A machine of the pool has 32 GiB of disk, so the bytes alone need over a hundred of them.

Four machines come first, for a few minutes. They show what a link, a disk and a core can do, which gives the limit and the smallest cluster.

By those, a machine has 25.7 GB free, and a link carries 160 to 450 MB/s. A node takes 80 bytes, so 128 stores of one core are three quarters full before any garbage.
To end within the time at hand, the load must take about 20M nodes a second. That needs 32 ingest, 24 compact and 14 generating machines, if no link is to carry over 110 MB/s.

**Two loads of the full size failed,** at 5.5 and 4.5M nodes a second. So the third has 15 billion nodes, and stores of two cores, as the only keyed run that held 15M had.
