# What counts as a crash

## The problem

The page guessed by a kind's name, in JavaScript, among the 65,536 kinds that a description lists. The command line took only `crash`. So a tree with 40 crashes and 5 panics had 45 on the page and 40 in
`rootline bugs`, whose gate passed a new panic. Behind 70,000 kinds of coverage the page missed the panics too. A tester of the page, a model, [found the first cases](bugs/page-guessed-the-wrong-kinds.md).

## Options

Only the last was built.

| option | why not |
|---|---|
| The page takes only `crash` | It agrees, by hiding panics from both |
| The API's default becomes the guess | Programs would get other totals, and their contract names `crash` |
| The description lists such kinds, and clients send them back | Each description would read millions of kinds. 1,500 kinds of assertion do not fit in an address, and each client would need the rules for pruned and earlier trees |
| An empty `kinds=` asks for the guess | That is refused on purpose, for scripts with an empty variable |
| **`@crash` and `@fault` stand for the guess** | It can be combined with other kinds, and a kind that really has such a name is among those that it stands for |

`Meaning::of` is the one copy of the rules. The page asks the server about each name that it meets, also for its colours.

## Costs

- `rootline bugs` now counts kinds such as `error`, so a gate may fail that passed. `--kinds crash` gives the old answer. The first such question scans the tree.
- `@crash` reads all of a tree's kinds. That is free while they are few, and took 4.6 s for 5.5 million in a debug build. It is refused if over 65,536 have a meaning.
- The page makes one more request for a tree, and one whenever a reply brings a new kind.
- A pruning keeps only the bugs of `crash` and of the kinds that it names. The others are left out with a warning, since a refusal would fail every gate against a pruned night.
  At first the gate then passed a new panic. Now it asks for those kinds in the later tree alone, and fails unless their bugs are marked.

The tests are `test_web_agrees.py` and `every_kind_that_is_named_like_a_crash_counts_until_a_pruning_removes_it`.
