# Stores, gateways and machines that differ from ours

Testers, which were models, rebuilt the situations of other projects' public bug reports around 0.9.0. Each fault below was shown by a script on the real programs.

## Listings

**The problem.** `restore --all` brought back some of eight trees and exited with 0, on a store that lists in an order of its own. It took a listing's first key, and skipped all that
sort before that folder's end. Many callers reason in such a way, and nothing checked the order. On a store that lists as SeaweedFS does, a dropped tree's files stayed for ever.

**Where the check lies.**

| option | why not, or why |
|---|---|
| In the HTTP connector, which sees whole pages | It would parse three services' XML a second time, see no order between pages, and be absent from the simulation |
| In the engine's walk, on the keys that the caller wants | Most callers that skip want one key, and one key is always in order |
| **In the walk, on all of the page that has come** | The store has sent those keys anyway. Only a short page that is not the last begins a needless request, which is dropped |

A bad page is a failed attempt, since a listing has no checksum and one flipped bit looks the same. A node's caller gets a retryable error. The check at start-up and `restore --all` make it
final once it has lasted for the request's deadline. A later page that is out of order is not retried: the retry would start after the last key, never see the misplaced one, and succeed.

An empty object is exempt from the order. Consoles make `a/` to stand for a folder, the library takes the slash off, and `a` then seems to come after `a-b`.

**What the real SeaweedFS does.** The script's proxy knew one difference. Version 4.18 has three. Under the prefix `f/`, with the keys `a`, `b-1/x`, `b.c`, `b/x`, `b0/x` and `c`:

| request | S3 | SeaweedFS |
|---|---|---|
| no `start-after` | `a`, `b-1/x`, `b.c`, `b/x`, `b0/x`, `c` | `a`, `b/x`, `b-1/x`, `b.c`, `b0/x`, `c`: folder by folder |
| `start-after=f` | all | none |
| `start-after=f/b0` | `b0/x`, `c` | `c`: it skips the folder of that name |

The first plan was to fix the second row, and to have `restore --all` read the whole listing of the backups with its order checked. That would have failed on SeaweedFS for trees named `night` and
`night-2`. And the third row would have stayed, silently, for three callers that began at a folder's name. So:

- A first page has no `start-after`, and a listing that begins with a folder starts after `FOLDER/!`.
- `restore --all` asks for the folders, with a delimiter. That needs no order and no skipping.
- No other listed folder has a sibling whose name goes on with `-` or `.`, so the strict order holds there. The check at start-up leaves that case out. With it, SeaweedFS would be refused.

| on SeaweedFS 4.18, four trees | before | after |
|---|---|---|
| `backup --all` | 0 of 4, "has lost backups/TREE/snapshot" | 4 of 4 |
| `restore --all` | named a tree `x` that never was | 4 of 4 |
| bytes under `data/` after the drops | 1,313,985, a minute later | 0 |

That was one run without faults. It says nothing of SeaweedFS's conditional writes under load.

**The check at start-up** writes seven keys in a folder and one beside it, and lists them from the start and from the middle. It runs beside the race of writers, so it adds 18 requests and no round trip.
That race refused two winners and accepted none, so a store that answers 412 to every `If-Match` looked ready. Now the object's version must change. Counting winners would not do, since a winner whose
reply is lost thinks that it has lost. Racers can also all clash, so a store has three rounds.

## A limit on an object's versions

**The problem.** The roster is replaced every 1.5 s, so it passes a limit of 10,000 versions in 4.2 hours. After that no failed node was replaced, while `/healthz` gave 200.

| option | why not, or why |
|---|---|
| The roster moves to a new key every 1,000 versions, and the old key points there | Each read needs two objects, and a lost second object looks like a store that has gone back. And it cures one key of several: see below |
| It moves only when the store refuses | Nothing can point there, since the old key takes no write. Once old versions expire, both keys take writes, and there are two coordinators |
| No renewal while all is well | Members replace a coordinator that has not written for 3.2 s, and count versions as time. That is another protocol |
| Delete the version that a swap has replaced | It needs a further permission and a request that the library lacks. It also destroys what versioning was turned on for |
| **Name the cause, fail `/healthz`, and document a rule that counts versions** | The store's own tool covers every key |

On MinIO with a limit of 15 and one slow writer, the roster, the witness, the record of its birth and three keys under `acks/` all reached the limit. At 10,000, a witness in use does in 11 hours. So moving the
roster alone would only have put the failure off. **A takeover still does not happen** while the roster is refused, and the script that demands one still fails. A fix could reach it, so it is a known issue.

We guessed that MinIO applies its rule `NewerNoncurrentVersions` at each write. It did so once in 160 s, which took the roster from 15 versions to 6 and made the node ready again. So the rule is too slow for a limit of 15.
Added after the limit was reached, it had not acted 90 s later. We did not run for the four hours that 10,000 would need.

**The later fix** is the second option, with the successor found by its name. A refused roster goes on as `members/roster.1`, and each reader also asks whether the next key exists.
A coordinator that reads its own last write asks only once in 16 renewals, so an idle cluster costs almost the same. If old versions expire at the wrong moment, there can be two coordinators until then. That costs only time, since the store decides who owns a partition.
The new key begins 1,024 versions ahead, so the older coordinator does not take it for a rollback. A store with no limit never sees a second key.

Only its own node reads a witness's count. So a node whose witness is refused writes a new one under a random name, checks the old one once more, and goes on with the new. The keys under `acks/` change with each section, and reach only limits far below 10,000.
**A manifest still cannot move,** so the rule that counts versions is still needed beside busy partitions. The fix was not run on MinIO.
The roster's way does not suit it. Once old versions expire, both keys take writes, which for the roster costs only time. But a manifest's swap decides who owns a partition and which files may be deleted, so two of them would lose nodes. An expected failure, `a_partition_whose_manifest_takes_no_more_versions_gets_a_new_owner`, shows the retryable error.

## The others

| fault | fix | what else was weighed |
|---|---|---|
| A gateway's 404 ended a writer, and its unacknowledged nodes were lost | Once any call has succeeded, a reply that is not a node's is an outage. 400, 401, 403 and the refusals of a size keep their meaning | Retrying every 404 makes a mistyped URL wait for the whole deadline. Remembering each address fails if the second URL is first used during the outage |
| A compressing gateway broke the Rust client | It sends `Accept-Encoding: identity`, as do a node's requests to the store | Decoding would need a library for each encoding |
| A guest read the store's session token in an error | An error has the store's status and code, and nothing else of the reply | Blanking known secrets misses other spellings of them |
| Python 3.13 refused an authority without `keyUsage` | The client sets its own flags, so every Python takes what the nodes take | Changing the manual leaves existing certificates broken |
| A machine that woke from suspension read a dropped tree | A descriptor's age counts the time asleep, by `CLOCK_BOOTTIME` | The wall clock can be wrong, and no right answer may rest on it. A pause that a hypervisor hides is a limit |
| Google's `instance` took a `gcloud` login first | Our own request to the metadata service | The library passes the login over only if it is given another source, and its own is private |
| Nodes refused the certificate that `openssl req -x509 -CA` makes | It is taken if a trusted authority without limits has signed it. Its key could issue any certificate anyway | Refusing to start would break lone nodes that work today |

## Stories that passed by their seeds

The check's requests change what every seed does, and four stories then failed. Other seeds showed that each failed without the change too.

| story | before | after | what was done |
|---|---|---|---|
| `a_writer_finishes_a_close_whose_node_has_died` | 14 of 20 rounds fail | 17 of 20 | Its trap caught the owner's write of the descriptor, so no close had begun. It now names the closing node |
| `a_damaged_second_record_of_a_name_is_reported_and_mended_by_its_next_use` | 1 of 20 | 6 of 20 | The owner was still at work, and mended the record before `verify` read it. The damage now comes a second later |
| `a_few_slow_keys_leave_most_appends_fast` | 9 of 40 seeds reach its bound of 200 ms; median 186 | 6 of 40; median 187 | Nothing. The system does not keep that bound for every seed |
| `trees_that_have_just_fallen_idle_cost_no_node_much`, which is expected to fail | 1 of 4 seeds stays under 1,500 requests | 1 of 4 | Nothing |
