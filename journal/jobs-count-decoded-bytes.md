# Jobs count decoded bytes

A builder must know what its nodes weigh before it holds them. Heads cannot tell it: a block gives only its total, and a path may take the one large node from each
of many blocks of small ones. Measuring every job first would decode each block twice. So a job guesses, and is stopped when the guess is wrong.

| step | what bounds it |
|---|---|
| decoding a block | the size in its zstd header, reserved from a budget for scratch. A node that no copy can hold is never decoded |
| gathering a bucket | it takes at most twice its guessed weight, and 1 MiB. Each node is counted before it is copied |
| all buckets | the last are given up as soon as the room is used, and gathered again later |
| after a wrong guess | one pass measures each node. Forks, pieces and buckets are then planned from those weights |
| encoding a file | scratch, by the weights of the nodes that were gathered |
| an upper level | the whole weights of the copies that it decodes, and not the share that it uses |

This replaced two ways of halving, of the stretches and of one draft. Both retried with the same wrong guess, and halving the stretches also parted the branches
that should share a prefix.
