# Importing only what is new

## The problem

Up to 0.7.0 an [import](import.md) knew a file by a hash of all its nodes. One more row gave another hash, so a nightly import of a growing file saved every crash again.
A file of just the new rows was refused, and the advised option cut its paths off their trunk. Each time the reader was corrected, the hash of some file changed, so the program also
kept every earlier way of reading a file and hashed each. Any reading that it did not foresee doubled the tree.

Now a node is its key. That needs two things: a lookup of millions of keys, and a way for two imports not to choose the same missing nodes.

## Who sends

Looking and then sending is a race. Only the last two rows were built.

| option | outcome |
|---|---|
| a stream named after the missing nodes | Two different files that overlap get two names, and both send what they share |
| all imports append to one named stream, whose conflict is the lock | Safe only with one batch in flight, since one import's second batch can land behind another's first. At about 0.3 s for a full batch that is a third of the rate |
| a name that the server gives to the first stream offered | It is the right primitive, but finding the last turn and whether it is whole needs two more calls and a stored format |
| a named stream and no lookup (0.7.0) | Safe for one file only |
| **the turns that [`copy-paths`](copying-twice.md) takes** | Chosen. One protocol now serves both commands, so they may also race each other |

The price is a small tree of records beside every imported tree, and one more commit before the first node. Imports of unrelated files into one tree now send one after another, and each
that loses a turn looks its keys up again. An import that follows a killed one waits 4 s before it seals that one's stream.

I first refused a file as soon as the comparison found a clash. But the lookups are many requests, and another import may begin to send between two of them. One then misses a parent and the next finds
its child, so a sound file was refused for "another parent". The runs with random kills never met this; reading the code did. A refusal now counts only if the turn is still free afterwards.

## Finding the saved nodes

The key index is sorted by hash, and the nodes by id. No one order of batches suits both, so there are two calls.

| option | outcome |
|---|---|
| `GET /keys` for each key | 44 reads a key |
| `POST /paths` with keys and `last=1` | It fails on an unknown key, and resolves a path for each |
| one call that returns the nodes, with batches in the file's order | Each batch of random keys reads the whole index |
| the same, with batches in the index's order | Each batch reads nearly every block |
| read the whole tree, as `copy-paths` did | Its cost grows with the tree. It is kept for nodes without keys, and for keys that name over a million nodes |
| **`POST /keys` in the index's order, then `POST /export` in id order** | Chosen. The index is read at most once, and so is each block |

The archive's table was asked key by key, through the cache. Keys in order would then have waited for one page after another, so it now reads neighbouring pages together, as the recent runs did.

A lookup reads the lesser of the whole index and one page of each run for each key. So millions of keys in a tree of billions read most of its index, about 19 bytes a node. That size was not run.

## What counts as the same node

Keys need not be unique, and 0.7.0 has left trees with every key twice. So the comparison is the one that `copy-paths` had: a node is saved if the tree has one with the same key and events, below a parent of which
that holds too. With unique keys that is simply the node with the key. A file is refused if one of its nodes is missing while the tree has that key on a node which the file does not explain.
So an export that has gained a second node with some key is taken, and one in which a body has changed is refused.

A parent without a row is looked up at each step at which it used to be looked for in the file, so `7.0`, `NA` and `seed 1` mean the same in two files as in one. If several saved nodes have its key, the file is refused.

## What was lost

The former readings also noticed a *key* that 0.4.0 had spelled differently, such as `1e5` or a trimmed `"b "`. Such a node is now another node. If it has a child, that child is refused for its parent, but a leaf is added again.
I first took the same view of `--quoting`. But between tabs the refusal itself offers `double` and `none`, and a file whose keys are all in quotes would then double whole. So with that option the other spellings of each key are looked up too.

## Figures

Release builds on one node of each role, with the stand-in's `s3` profile. The 32 cores were shared, at a load of 35 to 40, so trust the CPU times more than the wall times. Rows are shuffled, with keys of 17 bytes.
Both programs ran against the same new cluster.

| import | runs | 0.7.0: s, CPU s, MB | now: s, CPU s, MB |
|---|---|---|---|
| 5 rows into a new tree | 5 | 1.46 | 1.59 |
| 2M rows into a new tree | 2 | 13.9, 10.2, 153 | 11.0, 5.9, 181 |
| the same again | 2 | 8.7, 9.3, 169 | 17.1, 14.0, 400 |
| that file with 200,000 more rows | 2 | doubles the tree | 20.7, 14.8, 395 |
| 2M new rows with 40,000 forks, into a tree of 20M | 1 | refused | 14.9, 6.0, 185 |

A first import takes less CPU because it no longer hashes several readings. A repeated one takes more, since it now reads the tree's nodes.

| later change, by itself | before | after |
|---|---|---|
| open the stream, the records and the tree's size side by side, and skip the wait in an empty tree: 5 rows | 2.25 s | 1.59 s |
| find a key's matches through a table of hash ranges, not a binary search: the same 2M rows again | 13.1 CPU s | 10.0 CPU s |

Six imports of overlapping files with 282,000 nodes in all ran at once, were killed at random and run again, while the store failed 5% of requests and lost 5% of replies. After three rounds and 40 kills, each tree ended with exactly the union, every parent and body right.

The first version made ten calls in a row before its first node, which I had guessed would add 0.3 s. It added 0.7.
