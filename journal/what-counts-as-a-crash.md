# What counts as a crash

## The problem

The page guessed by a kind's name, in JavaScript, among the 65,536 kinds that a description lists. The command line took only `crash`. So a tree with 40 crashes and 5 panics had 45 on the page and 40 in
`rootline bugs`, whose gate passed a new panic. Behind 70,000 kinds of coverage the page missed the panics too. A tester of the page, a model, [found the first cases](bugs/page-guessed-the-wrong-kinds.md).

## Options

Only the last two were built.

| option | why not |
|---|---|
| The page takes only `crash` | It agrees, by hiding panics from both |
| The API's default becomes the guess | Programs would get other totals, and their contract names `crash` |
| The description lists such kinds, and clients send them back | Each description would read millions of kinds. 1,500 kinds of assertion do not fit in an address, and each client would need the rules for pruned and earlier trees |
| An empty `kinds=` asks for the guess | That is refused on purpose, for scripts with an empty variable |
| The command line's default becomes the guess | Landed, and undone within the hour. A tester of the fixes, a model, turned green gates red with `inject_disk_error` and with logs of the kind `error` (`injected_fault_fails_the_gate`) |
| **`@crash` and `@fault` ask for the guess. The page's bugs go by `crash` if the tree has it, and offer the others** | No default changes. It can be combined with other kinds, and a kind that really has such a name is among those that it stands for |

`Meaning::of` is the one copy of the rules. The page asks the server about each name that it meets, also for its colours.

## Costs

- The page's bugs leave out `panic` beside `crash` until one clicks, and say so.
- `@crash` reads all of a tree's kinds. That is free while they are few, and took 4.6 s for 5.5 million in a debug build. It is refused if over 65,536 have that meaning. At first all three meanings shared that limit (`many_kinds_of_passes_stop_triage`).
- On a pruned tree with several kinds of fault, `@fault` gives `removed`. At first it fell back to `fault` in silence (`pruning_changes_a_cause_in_silence`).
- The page makes one more request for a tree, and one whenever a reply brings a new kind.
- A pruning keeps only the bugs of `crash` and of the kinds that it names. The others are left out with a warning, since a refusal would fail every gate against a pruned night.
  At first the gate then passed a new panic. Now it asks for those kinds in the later tree alone, and fails unless their bugs are marked.

The tests are `test_web_agrees.py` and `every_kind_that_is_named_like_a_crash_counts_until_a_pruning_removes_it`.
