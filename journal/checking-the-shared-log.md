# An independent check of the shared log

A model that wrote neither the product nor `rootline chaos` made this list from the brief, the contract and the docs, before it read the checker.

## What is promised

| | promise |
|---|---|
| A1 | An acknowledged node survives any kill, pause, cut or restart |
| A2 | A batch that was not acknowledged appears whole or never. Once seen, it stays |
| A3 | A stream has no gaps. A seal says exactly what is saved, and nothing is saved after it |
| A4 | Saved nodes that are sent again get 200, however they are cut. Other content gets `conflict` and changes nothing |
| A5 | An unknown parent is refused, and nothing of that batch is saved. An acknowledged parent is never refused |
| A6 | A hand-over is saved only after its parent. `parent_pending` saves nothing, and `unknown_parent` means never |
| A7 | No id is given out twice under one name, and none is below 2^42. A stream's name always gives the same stream |
| A8 | A receipt names the right tree, incarnation and ids |
| A9 | No node appears that nobody sent |
| Q1 | A path is whole, in order and exactly as filtered, in every format, or it is an error or a broken transfer |
| Q2 | A path's headers count its nodes and rows rightly. With `Rootline-Held` it starts at the deepest shared node |
| Q3 | A path that one query node relays from another is the same, also if that one fails meanwhile |
| Q4 | Every question sees every append that was acknowledged before it began. A 404 is a proven absence |
| Q5 | A question across the tree reads one snapshot, in which no node lacks its ancestors. All pages share it |
| Q6 | Keys, common ancestors, outlines, children, searches, counts, outcomes, unions, exports and descriptions are exact |
| Q7 | `since` gives each later node once, and never before its parent. Cursors, tokens and parts work on any node while the tree lives |
| Q8 | `first` and `newest` respect the order of acknowledgements |
| T1 | Bugs are counted exactly, and a signature is the same in every tree with the same rules. Trends follow from the counts |
| T2 | Planted causes are found, and none where there is none |
| T3 | An acknowledged mark or change of rules is seen by later questions, on any node, and outlives its tree. Rules regroup saved crashes |
| R1 | A drop stops appends at once and reads within 10 s. The name can be used again, and shows nothing of the old tree. A drop that names an incarnation spares any other |
| R2 | A closed tree keeps all that was acknowledged, and takes nothing more |
| R3 | Pruning keeps the named nodes and their ancestors unchanged. The others give `removed`. A failure removes nothing |
| R4 | A policy closes a tree only after its time without appends, and then drops or prunes it |
| R5 | The list of trees has every tree that was created and not dropped |
| E1 | Overload and outage give only retryable errors, with `Retry-After`. A refusal comes within 2 s, and memory stays within 1.25 times the budget |
| E2 | Service resumes after the faults. A takeover takes 3 s. SIGTERM ends a node with 0, and no node dies by itself |
| E3 | Compaction changes no answer, catches up and leaves no garbage. `verify` then finds nothing |
| S1 | The loss of one copy of a slot, the roster, a witness, a name or the levels costs nothing. Any other one object gives `corrupt`, and no wrong answer |
| S2 | After a store goes back, nodes that saw lost writes exit within about 7 s, no later append is acknowledged on a lost parent, and tokens that cover lost appends are refused |
| S3 | `recover`, or `--auto-recover`, keeps all that the copy held, and makes the trees serve again |
| S4 | A backup that exits with 0 restores one snapshot, with all that was acknowledged before it began |
| S5 | All of this holds with several stores |
| S6 | The stand-in store keeps what it confirmed through SIGKILL and power loss |
| K1 | With tokens, a call without the right gets 401 or 403 and changes nothing, on any node and when forwarded. One with the right is never refused so |
| K2 | Input at a limit is accepted, and input past one gets `too_large` |
