# Owners answered below an orphan

**Found by** models that tested 0.10.0: a batch with two parents, a resend, and a seal, in open and closed trees. K63 and K64 were suspicions from reading.

**How it showed.** A child's slot landed in an older copy of the store that lacked its parent. The child's heir then acknowledged a node below it, or confirmed it in a seal. The path was `corrupt`, and `recover` gave the acknowledged node up.

**Cause.** Inherited pieces were checked parent by parent, wherever a caller remembered to:

| case | the gap |
|---|---|
| two parents | A bank's youngest parent stood for the others, and was trusted if the heir had committed it |
| a resend | It returned before the parents in its own stream were looked up |
| a seal | It checked nothing |
| a lineage through three partitions | The check asked only whether the parent was stored, and that parent could be an orphan itself |
| K64 | An owner that only read a partition kept its check, although nothing would show it a later rollback |
| K63 | The parents were checked beside the record, which could then stall for any time |

**The model came first.** `crates/model/src/parents.rs` got a reader, an heir's own answers and a stall. It now has 1.5 million states, and five more rules that it shows to be needed.

**Fix.** `Owner::prove`, through which every outcome passes, waits for `Tree::confirm_inherited`. An owner that is asked about a tie hands back the ties of its own unmerged pieces unless it can vouch for them, and the asker follows those until no new one comes. A seal in a closed tree takes a snapshot, as a resend there did. A piece whose acknowledgement comes over 2 s after its parents' check has them checked again.
`doubted_partition` and `confirm_parents_of_saved` are gone.

**Options that lost.**

| option | why |
|---|---|
| Check before a command is admitted | Built first. The check then came before the lookups and the commit. With a third of six owners killed, appends waited 2.1 to 2.3 s in the simulation, where the story allows 2. Beside the command, that story passes unchanged |
| Each owner waits for the next one's check | Two heirs with ties to each other would wait for ever, or need a check for each piece |
| Check the parents again after every write of over 2 s | Built first. On a store that is slow for all, the median acknowledgement rose to 4.4 s, past its story's bound |
| A nonce for readers (K64) | A reader would have to read and keep one. Handing the ties back needs no state |

**Cost.** An heir answers nothing while the owner of an inherited piece's parent cannot read its partition, even for a batch with no parent. That is needed: if the inherited node is an orphan, `recover` gives up the rest of its stream. A child of an unmerged node in a partition that nobody writes takes one more round of questions.

**A changed test.** `ties::a_merge_waits_for_parents_that_cannot_be_read_…` appended through a new heir while the parents' partition could not be read, which is now refused. Its heir now makes its check before the outage, and keeps its epoch. Its refusal must now be `overloaded`, where any retryable error passed.

**Tests.** `stories_restores`, `orphans::`: 18 combinations of request and distance, the reader and the stall. All three tests fail on 0.10.0.
