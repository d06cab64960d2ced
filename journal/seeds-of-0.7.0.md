# 100,000 new seeds on 0.7.0

`sweep` of 0ab398ad ran 20,000 seeds from each of 7,000,000, 190,000,000, 1,000,007,000,000, 2,000,007,000,000 and 3,000,007,000,000. The first two ranges passed whole. In the others 27 failed, and none of those was fixed.

| seeds | what fails | reading of the trace |
|---|---|---|
| 11 with large events, such as 1000007003079 | a call gets no answer in 90 s | Not traced. The messages are those of [the open bug of slow links](bugs/early-batches-waste-a-slow-link.md) |
| 1000007004197 | the seed does not end in an hour | The check of exports goes on, and each takes 12 s. Nothing hangs |
| 2000007002862, 2000007015446, 2000007019674 | a partition stays `corrupt` | The simulation's fault. A node wrote in the lost slot's place, and the simulation then does not put the slot back. The error is right |
| 2000007005853, 2000007011533, 2000007015294, 2000007015661 | garbage is left | In the first two it is one file, after a slot was put back many seconds late. The cause was not found. Open |
| 2000007001702, 2000007015837 | an idle tree reports a lag, or makes requests | In the first the levels' manifest was deleted. The second was not traced. Open |
| 3000007004197, 3000007004974, 3000007005155, 3000007019121 | **a wrong answer, by the model** | The model's fault. A writer had sent a changed batch, which must be refused. It was still on its way when the store lost the original, so it was rightly saved, and the model never learns of such a batch. In the second that is inferred from the order of the calls; the others show the changed node |
| 3000007002531 | `corrupt` after the store went back by 15 s | The owner's next commit landed far past the copy's end, and was not shown to be a stray. Open |
| 3000007018318 | `verify` misses a fence after the store went back | Not traced. Open |

`crates/sim/tests/seeds.rs` has a seed of each open row, expected to fail. A change to the engine changes what a seed does, so each still needs a story.
