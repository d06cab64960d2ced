# Telling twins apart in an import or a copy

## The problem

Siblings without keys often have the same events. In the guide's campaign nearly every run begins with `wrote 1 blocks`. An import knew saved nodes only by their look, paired such twins
greedily, and after a wrong guess paired nodes anywhere. A grown export then had the right count and the wrong forks: [71 of 4,401 subtrees](bugs/import-hangs-nodes-from-the-wrong-twin.md).

## Options

| option | outcome |
|---|---|
| A real matching of subtrees alone | Right after a whole export. But a few paths show too little of a twin, and a guess that is recorded is wrong for good |
| Recorded ids alone | Right for all that is imported from now on. Every tree that 0.8.0 has imported would be refused or doubled |
| Name the tree in each export | CSV and JSON Lines have no room for it, and programs that rewrite Parquet drop it |
| **Recorded ids, then a real matching, then a refusal** | Chosen |

## Which tree is a file from?

Streams begin at random numbers, so a shared id with the same history is proof enough. But files written by hand count 1, 2, 3. Of such ids, *every* shared one must agree in its history and its parent.
If only some do, the record is passed over. At first I treated both sorts alike, which was [too trusting](bugs/fixed-root-id-doubles-an-import.md) and [too strict](bugs/changed-node-below-a-twin.md). A record states an intent, so the part of its stream that was never saved is cut off first; otherwise an interrupted import would disagree with its own file.

A file's source is recorded under the number of the turn that first met it. That fits the field for a tree's origin, so the stored record is unchanged.

My first sketch recorded only new nodes. Then a copy that followed an import had no root in its record, and a third file could not be tied to it. Now each source's records hold all their ancestors.
A copy of a new root shares no id with an imported file either, so it asks its source for that file's first root.

## Nodes without a record

A node pairs only below its parent's partner. Among twins, in this order:

1. A key that each side has once pins its ancestors.
2. Equal subtrees pair. By an exchange argument that spoils no matching of the rest.
3. If all of the target's twins fit into ours, any such matching gives the target our shape.
4. If all of ours fit into the target's, nothing is added. The pairs are a guess unless those twins are all equal, so they are not recorded.
5. Twins that are recorded from another source are other nodes. A refusal here would stop a daily copy from each day's campaign for good.
6. Otherwise the command is refused.

I nearly missed that the comparison saw only target nodes that are like one of ours. A twin with a child that we lack looked like a leaf, which fits anywhere. Steps 2 to 5 now read the whole tree first.

## Costs

- An import of an export reads all of the target's records, writes up to a few bytes for each node, and takes 64 bytes of memory for each in place of 20.
- The stream is opened after the comparison, which is one more round trip before the first node.
- Step 3 compares twins each with each, [unless a history below them is unique](bugs/many-twins-are-refused.md). Past 8 million pairs it refuses.
- Two partial second-hand copies of one tree are taken for different trees in step 5, so a twin can be saved twice. Each source's own forks are right.
- A node that a copy by 0.8.0 paired away from its parent stays there. A tree whose shape 0.8.0 has spoilt is refused, and must be imported anew.

## What is left

Roots that look alike and come in files with no node in common [need more than the files](bugs/new-root-is-merged.md).
