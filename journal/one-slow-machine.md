# The main job beside one slow machine

Each question was written here before its cluster was started.

## Nine machines

**The question.** Three 4-core machines of each role take 1.5M keyed nodes a second beside 200 queriers, and one of each role loses a third of its cores. What do 0.10.0 and the memory fixes since then do there, and what does each change to the coordination gain?
One machine cannot say: it has 32 cores for the 68 that this takes, and its links and stores never use a slow node's cores.

## The brief's tree

**The question.** With the memory fixes and these changes, does the tree of 30 billion keyed nodes still load, where does the main job's time go there, and what does it do when a third of the nodes is killed at the peak?
The tree takes 3 TB, so this needs the 150 stores of [the last such run](machines-of-0.10.0.md#the-briefs-tree). The load's first billion nodes are its trial: it is ended there if it falls behind.
