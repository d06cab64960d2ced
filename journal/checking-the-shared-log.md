# An independent check of the shared log

A model that wrote neither the product nor `rootline chaos` made this list from the brief, the contract and the docs, before it read the checker.

## What is promised

| | promise | check in `rootline chaos` |
|---|---|---|
| A1 | An acknowledged node survives any kill, pause, cut or restart | `durable` |
| A2 | A batch that was not acknowledged appears whole or never. Once seen, it stays | `whole-batches`, `once-seen` |
| A3 | A stream has no gaps. A seal says exactly what is saved, and nothing is saved after it | `stream-order`, `seals` |
| A4 | Saved nodes that are sent again get 200, however they are cut. Other content gets `conflict` and changes nothing | `resends`, `immutable` |
| A5 | An unknown parent is refused, and nothing of that batch is saved. An acknowledged parent is never refused | `known-parents`, `never-refused` |
| A6 | A hand-over is saved only after its parent. `parent_pending` saves nothing, and `unknown_parent` means never | `hand-overs` |
| A7 | No id is given out twice under one name, and none is below 2^42. A stream's name always gives the same stream | `unique-ids`, `names` |
| A8 | A receipt names the right tree, incarnation and ids | `receipts` |
| A9 | No node appears that nobody sent | `no-phantoms` |
| Q1 | A path is whole, in order and exactly as filtered, in every format, or it is an error or a broken transfer | `paths` |
| Q2 | A path's headers count its nodes and rows rightly. With `Rootline-Held` it starts at the deepest shared node | `path-headers`, `paths` |
| Q3 | A path that one query node relays from another is the same, also if that one fails meanwhile | **new:** `--trunks` |
| Q4 | Every question sees every append that was acknowledged before it began. A 404 is a proven absence | `fresh` |
| Q5 | A question across the tree reads one snapshot, in which no node lacks its ancestors. All pages share it | each question's own |
| Q6 | Keys, common ancestors, outlines, children, searches, counts, outcomes, unions, exports and descriptions are exact | each question's own. **Not** outlines, look-ups of many keys, `signature=`, `also_preceded_by` or turning points |
| Q7 | `since` gives each later node once, and never before its parent. Cursors, tokens and parts work on any node while the tree lives | `follows` |
| Q8 | `first` and `newest` respect the order of acknowledgements | `counts`, for `newest` only |
| T1 | Bugs are counted exactly, and a signature is the same in every tree with the same rules. Trends follow from the counts | `bugs`. **Not** trends, nor signatures across trees |
| T2 | Planted causes are found, and none where there is none | `causes`. A false cause passes if its example is true |
| T3 | An acknowledged mark or change of rules is seen by later questions, on any node, and outlives its tree. Rules regroup saved crashes | **new:** `marks`, within one tree |
| R1 | A drop stops appends at once and reads within 10 s. The name can be used again, and shows nothing of the old tree. A drop that names an incarnation spares any other | `drops`, `trees`. The incarnation is **new** |
| R2 | A closed tree keeps all that was acknowledged, and takes nothing more | `closes` |
| R3 | Pruning keeps the named nodes and their ancestors unchanged. The others give `removed`. A failure removes nothing | `prunes`. **Not** sampling |
| R4 | A policy closes a tree only after its time without appends, and then drops or prunes it | **new:** `policies`, for drops only |
| R5 | The list of trees has every tree that was created and not dropped | `trees` |
| E1 | Overload and outage give only retryable errors, with `Retry-After`. A refusal comes within 2 s, and memory stays within 1.25 times the budget | `errors`, `refusals`, `memory` |
| E2 | Service resumes after the faults. A takeover takes 3 s. SIGTERM ends a node with 0, and no node dies by itself | `resumes`, `takeovers`, `no-crashes` |
| E3 | Compaction changes no answer, catches up and leaves no garbage. `verify` then finds nothing | all, and `sound` |
| S1 | The loss of one copy of a slot, the roster, a witness, a name or the levels costs nothing. Any other one object gives `corrupt`, and no wrong answer | `--lose-copies`, `--faults losses` |
| S2 | After a store goes back, nodes that saw lost writes exit within about 7 s, no later append is acknowledged on a lost parent, and tokens that cover lost appends are refused | `--faults rollbacks`. Tokens are **new** |
| S3 | `recover`, or `--auto-recover`, keeps all that the copy held, and makes the trees serve again | the same. `--auto-recover` is **new** |
| S4 | A backup that exits with 0 restores one snapshot, with all that was acknowledged before it began | `--backups` |
| S5 | All of this holds with several stores | **new:** `--stores`. Only the first store is killed, and none goes back |
| S6 | The stand-in store keeps what it confirmed through SIGKILL and power loss | SIGKILL only |
| K1 | With tokens, a call without the right gets 401 or 403 and changes nothing, on any node and when forwarded. One with the right is never refused so | **new:** `--tokens`, `rights`. **Not** tokens for some trees, nor TLS |
| K2 | Input at a limit is accepted, and input past one gets `too_large` | **not checked** |

## The audit of the checker

Its model is sound: a node must be absent before it was sent, and present after its first proof. Every check has a doctored record that fails it. These holes were found by reading, and closed:

| hole | now |
|---|---|
| A panic in a request gives a retryable 503, and one in a job is retried. Both passed | A panic in any node's log fails the run |
| The path of a node that a rollback had lost was not compared at all, although [the checker's entry](one-fault-checker.md#choices) says so. Nor could a reply from that time show a phantom | Both are checked |
| Rollbacks had one tree and no tokens, although a log holds many trees | Nine trees, and tokens of every age |
| One tree's lost file excused `corrupt` from every tree. It also excused a command that printed rubbish and exited with 0 | Only that tree's errors are excused |
| A lost roster or witness excused a node's exit, although the docs say that it is written again | Only the loss of both does |
| No run lost a descriptor, a receipt, a stream's name or a project | All four are lost |
| Only the main tree's lag had to reach 0, and no plain `verify` followed a repair | Every tree's, and one does |
| No backup had to succeed | One must, after the faults |
| The recorder's Python reader, `paths`, Parquet, JSON Lines and freezes of 28 to 40 s were gone | They are back. Its demand for an archived run is not, since no reply shows one |

**What it still excuses:**

- Any broken transfer, time-out, 429 or 503 during the load, even while no fault is going on. Only the end of a run demands answers.
- Any loss under a name after a drop that got no reply.
- An append that began before a rollback and was acknowledged after it. It may vanish with no report.
- A count that fits its bounds, if over 128 events are in doubt.

**Can it fail on a real defect?** The program was built with a guard switched off, and given one 30 s run of `scripts/test`.

| without the guard | broken checks |
|---|---|
| `freshness-of-nodes` | `fresh`, `never-refused`, `errors` |
| `stamps` | `follows`, `selections`, `exports` |
| `other-copies` | `errors`, `resumes`, `sound`, `paths` |
| `first-offer-wins` | `names` |
| `token-of-this-history` | `follows`, by the new check |
| `slot-before-a-commit` | `no-crashes`. That says little, since the owners kept exiting from the first second |
| `fence`, `snapshot-without-orphans` | **none.** So a short run on real processes misses narrow races, which only the simulation can aim at |

## No false alarm on a busy machine

The four runs of `scripts/test` were started together on two cores of a loaded machine. Two failed `resumes`, since their pending calls took over 60 s.

| option | verdict |
|---|---|
| Longer deadlines | They would excuse the 80 s stall that seed 118 once showed |
| Go on while any call succeeds | It would excuse one stuck tree, as in the first finding below |
| Do not count the time that the run's threads wait for a CPU, as Linux reports it | Chosen. A stuck node sleeps, so its deadline passes |

With that, the same four held on two cores, although the calls took up to 92 s. They also held on four cores at a load average of 200. The real stall below failed after 69 and 64 s, on the same busy machine.
On a starved machine, a stall that ends by itself within ten deadlines can pass. One slow run left `outcomes` untried, which the test forbids, so the last questions now avoid a kind that a small tree lacks.

## The runs

All ran on one shared machine of 32 cores, at a load average of 40 to 210. Only e7eadf4f was a release build. Each seed ran once, and 226 was ended early to free the machine. Those from 206 on have pruning, policies, marks and rules, unless the store goes back.

| code | seed and options | faults | calls | result |
|---|---|---|---|---|
| e7eadf4f | 118, `--seconds 130 --lose-copies --backups --writers 8 --readers 4 --trees 24 --relays 6` | 30 | 33,915 | held |
| e7eadf4f | 201, `--seconds 150 --faults rollbacks` | 4 | 24,383 | held |
| e7eadf4f | 202, `--faults kills --trees 20 --relays 6` | 52 | 69,024 | held |
| e7eadf4f | 203, `--faults losses --seconds 130` | 6 | 50,084 | held |
| e7eadf4f | 204, `--faults long --seconds 160` | 6 | 36,919 | held |
| e7eadf4f | 205, `--faults timed-stops --seconds 150` | 11 | 77,265 | held |
| pruning, before it landed | 206, `--faults groups --seconds 30 --tokens --stores 3 --backups --writers 6 --readers 3 --python python` | 7 | 5,587 | held |
| pruning, before it landed | 207, `--faults rollbacks --auto-recover --seconds 100 --writers 10 --readers 3` | 3 | 14,287 | held |
| pruning, before it landed | 208, `--faults losses --seconds 215 --writers 8 --readers 4` | 10 | 57,087 | **Failed** `no-crashes`. The checker was wrong: a node that has lost both the roster and its witness stops by design |
| pruning, before it landed | 209, `--faults groups --overlap 1 --seconds 70 --trunks 24 --memory 256MiB --query 3 --writers 2 --readers 1 --trees 2 --surveyors 0` | 10 | 10,232 | held |
| pruning, before it landed | 210, `--faults rollbacks --seconds 230 --writers 10 --readers 3` | 5 | 36,432 | held |
| pruning, before it landed | 211, `--overlap 4 --stores 3 --lose-copies --backups --tokens --writers 8 --readers 4 --trees 24 --relays 6 --python python` | 60 | 30,869 | **Failed** `resumes`: a pruning stalled. So the trees were not read back |
| pruning, before it landed | 212, `--faults links --overlap 3 --seconds 180 --writers 6 --readers 3 --trees 30 --relays 4` | 44 | 50,753 | held |
| pruning, before it landed | 213, `--store-profile one-write-a-second --writers 6 --readers 3 --trees 12` | 31 | 24,449 | held |
| f4390ebc | 214, `--faults rollbacks --auto-recover --seconds 260 --writers 12 --readers 3` | 6 | 44,286 | held |
| f4390ebc | 215, `--faults timed-cuts --seconds 200 --writers 6 --readers 3` | 13 | 75,443 | held |
| f4390ebc | 216, `--ingest 1 --query 1 --compact 1 --writers 6 --readers 3 --lose-copies` | 31 | 21,387 | held |
| f4390ebc | 217, `--heavy 150 --depth 70000 --backups --writers 6 --readers 3 --large-events --python python` | 27 | 24,059 | held |
| f4390ebc | 218, `--store-profile instant --pause-ms 30 --overlap 4 --seconds 90 --writers 4 --readers 2 --trees 4 --memory 128MiB` | 43 | 16,655 | held |
| 7d4a8f9a | 219, `--faults kills --stores 3 --lose-copies --overlap 3 --writers 6 --readers 3 --relays 8` | 66 | 40,202 | held |
| f4390ebc | 220, `--faults losses --seconds 215 --writers 6 --readers 3` | 10 | 58,114 | held |
| 7d4a8f9a | 221, `--overlap 3 --tokens --depth 70000 --branchers 2 --backups --writers 8 --readers 4 --trees 12 --relays 6` | 42 | 28,234 | held |
| ed9b0f36 | 222, `--faults basic,groups --overlap 3 --writers 8 --readers 4 --trees 16 --relays 6 --lose-copies` | 49 | 30,281 | the same as 211 |
| 44074ac0 | 223, `--faults rollbacks --seconds 230 --writers 10 --readers 3` | 6 | 42,861 | held |
| 0245f9d7 | 224, `--depth 70000 --trunks 24 --memory 256MiB --query 3 --large-events --branchers 1 --writers 4 --readers 6 --trees 2 --tokens --python python` | 25 | 16,383 | held |
| 0245f9d7 | 225, `--faults rollbacks --auto-recover --seconds 230 --writers 14 --readers 3` | 5 | 44,391 | held |
| 0245f9d7 | 227, `--faults links,groups --overlap 3 --stores 3 --lose-copies --backups --writers 6 --readers 3 --relays 10` | 32 | 19,071 | **Failed** `errors` and `no-crashes`: two findings below |
| 6b9afdfd | 228, `--faults basic,groups --overlap 3 --writers 6 --readers 3 --trees 24 --relays 6 --lose-copies --backups` | 49 | 32,408 | **Failed** `sound`: late levels, below |
| 6b9afdfd | 229, `--faults links,groups --overlap 3 --seconds 100 --writers 4 --readers 3 --trees 12 --relays 6 --tokens` | 35 | 20,674 | **Failed** `no-crashes`: the gateway's 400 again |
| 6b9afdfd | 230, `--faults rollbacks --seconds 130 --writers 8 --readers 3` | 4 | 28,962 | held |
| e6402248 | 231, `--overlap 3 --seconds 70 --writers 6 --readers 3 --trees 12 --relays 6 --lose-copies --stores 3` | 29 | 14,944 | held. Only this run and the next have the new failure detector |
| e6402248 | 232, `--faults rollbacks --seconds 30 --writers 8 --readers 3` | 1 | 9,199 | held |

## What was found

**No run lost, changed or invented a node.** One gave a wrong final error.

| finding | state |
|---|---|
| A pruning whose leader had died stood still for over a minute after the last fault (211, 222). The new keeper learned of it only from a sweep of one tree a second, which began again at each change of members | Fixed. Every pruning ended in 228 and 229 |
| One lost copy of a slot gave `corrupt` for two trees, for a moment (227). A fence had just taken that key. By reading, a reader that completes a half-written slot takes the fence for damage | Fixed, and not run again here |
| A node that starts behind a gateway's 400 exits, where it waits a 404 out (227, 229) | reported |
| Three small trees that were closed during the faults got their levels only two minutes after the last fault (228) | reported, and not traced. The checker's last look was 25 s old, so it now looks once more at its deadline |
| Simulation seed 3000770000850: a rollback loses two receipts, only one is written again, and `verify` finds damage after `recover` | reported |
| Simulation seed 3000770000987: one late copy of a slot lands in the third key. `recover` passes the log, and `verify --repair` then finds a gap | Fixed, and not run again here |
| The stall of seed 118 | It did not come back in one run, nor in any other. It had been seen only once, so that is weak evidence |

The two simulation seeds came from about 1,000 new ones in which the store goes back, on 0245f9d7. Power loss, separate machines and `--overload` were not run.
