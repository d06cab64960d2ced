# New seeds on 0.9.0

**The aim of 100,000 new seeds on the final engine was missed.** The machine was shared with builds and tests, and each loss that a seed found was fixed, which began the count anew.
Every run was `sweep --mixed`. The final engine has one fix more than the last of them, for `children`.

| engine | first seed | seeds | failed |
|---|---|---|---|
| 7ea7cc30 | 700,000,000 | 8,000 | 4 |
| c98a1dc4 | 710,000,000 | 12,000 | 3 |
| 00458773 | 720,000,000 | 21,000 | 5 |
| 11e77a23 | 730,000,000 | 17,000 | 6 |
| with the fix for a parent behind a gap | 740,000,000 | 24,000 | 12 |

| seed | what it was |
|---|---|
| 3500720013871 | [A loss just after a failover](bugs/child-of-a-parent-behind-a-gap.md). Fixed |
| 2500740004706 | [A wrong answer while a manifest was rebuilt](bugs/children-missed-across-a-rebuild.md). Fixed |
| 2000700000601, 2500700006381 | An exit during a drop, and garbage that stayed. Fixed |
| 2500710011178, 2000720011360, 2000720000121, 2000720005165 | Exits after a lost manifest or roster. Each cause has a story that is expected to fail |
| 2250710008314, 3250710007398, 1500730001504, 740000502, 1000730012050, 1500740013262 | Known issues: an idle tree's lost levels, many tiny files, and a very slow link |
| 4250700002157 | The checker's: a policy was rightly held |
| 3000730010960, 3500740013630 | The checker's: its own altered batch arrived after a rollback had lost the original |
| 2000730014229, 2250730015989, 2500740007581 | A node stopped as designed, after losing a witness and then its birth. The checker does not excuse that order |
| 3000740000661 | **A recovery's report after a rollback differed from the checker's. Not traced** |
| 2250740014310 | An exit after a late create in a lost descriptor's place, like 2000720000121 |
| 2750720019596, 2000740007789, 2500740023177, 2500740018377 | Exits after a lost manifest or witness. Not traced |
| 2500700007821, 1000730016620, 3250740001158, 1000740007976 | Not traced to a cause. All but the first are calls that took over 90 s |

Each run began with new numbers, since a change to the engine changes what a seed does. So a failing seed shows its bug only on the build that found it.

The untraced seeds [were traced for 0.10.0](seeds-of-0.10.0.md#the-untraced-seeds-of-090).
