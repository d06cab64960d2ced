# The main job beside one slow machine

Each question was written here before its cluster was started.

## Nine machines

**The question.** Three 4-core machines of each role take 1.5M keyed nodes a second beside 200 queriers, and one of each role loses a third of its cores. What do 0.10.0 and the memory fixes since then do there, and what does each change to the coordination gain?
One machine cannot say: it has 32 cores for the 68 that this takes, and its links and stores never use a slow node's cores.
