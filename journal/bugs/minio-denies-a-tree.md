# MinIO with three drives denied a tree, and `PUT` replaced it

- **Found by** a model that checked Rootline against outside services.
- **Showed as** an acknowledged node that was unknown for good, after two separate outages of one drive.
- **Cause.** MinIO answers `NoSuchKey` for an object without a quorum, and ignores the conditions of a write to it. It denied the descriptor and its second record alike.
- **Fix.** It still lists them. So a descriptor or a stream's name counts as absent only if a listing agrees, and a listed slot that cannot be read is a hole. Refusing that release would also have refused its safe layouts, which `docs/stores.md` names.
- **Cost.** A listing for each unknown or new tree, and for each new stream's name.
- **Test.** `what_the_store_lists_and_then_denies_is_not_taken_for_absent`; the script `minio_drive_outages_lose_a_tree`.
- **Left.** A stalled owner's write can still replace a fence that MinIO denies. No client can make a store keep a condition.

## The listing can deny it too

The script failed once in four whole test runs, which now run more tests at once. The first guess was the new checks of listings. A copy of the script then asked MinIO for its listing with another client, and looked at the drives.

| runs that lost the tree | 0.9.0, release build | now, development build |
|---|---|---|
| 60 scripts at once | 0 of 30 | 0 of 30 |
| 120 at once, beside 120 busy loops | 1 of 60 | 5 of 60 |

MinIO's own listing of `catalog/` was empty in as many runs as lost the tree, while the descriptor lay on one present drive and one absent one. So the bug is old, and a listing cannot prove absence on that layout.
These runs are too few to say whether it has become more likely.

## Which layouts replace an object

MinIO's `listPath` takes a key if half of the drives that it believes to be online have it. So a key that lies on one present drive of three is left out for as long as MinIO has not noticed the outage, and is listed afterwards.
Load is not needed for that. [hide.py](../minio-layouts/hide.py) lists just before an outage and just after it, with no Rootline. It ran once for each row on the release 2025-01-20, and three times on three drives.

| drives | write quorum | away at the first write | others away later | listed at once | after 1.5 s | read | a second create |
|---|---|---|---|---|---|---|---|
| 2 | 2 | 1 | 1 | | | | both writes are refused |
| 3 | 2 | 1 | 1 | `NoSuchBucket` | yes | denied | **replaces it** |
| 4 | 3 | 1 | 1 | yes | yes | found | 412 |
| 4 | 3 | 1 | 2 | `NoSuchBucket` | yes | denied | 503 |
| 5 | 3 | 1 | 1 | yes | yes | found | 412 |
| 5 | 3 | 1 | 2 | `NoSuchBucket` | yes | denied | **replaces it** |
| 5 | 3 | 2 | 1 | **no** | yes | denied | **replaces it** |
| 6 | 4 | 1 or 2 | 1 | yes | yes | found | 412 |
| 6 | 4 | 2 | 2 | **no** | yes | denied | **replaces it** |
| 8 | 5 | 2 | 2 | yes | yes | found | 412 |
| 8 | 5 | 3 | 2 | **no** | yes | denied | **replaces it** |

On three drives this script got an error and not the empty listing, so that case is explained by the source and by the larger layouts, and was not caught again.
A wrong guess was that four drives or more are safe. Of those tried, only four are. The larger ones need two drives away at once, and more in all than their parity.

## What was done

| option | verdict |
|---|---|
| List again after a second | Time proves nothing, and every new tree would wait. MinIO also stops listing the key once it has formatted the vanished drives anew |
| A record of all names, so that a create needs a present object and not an absent one | That record can be hidden too, and then looks like a new cluster's. It would also be one hot object for all creates. Fences and manifests would stay replaceable |
| A record for each incarnation, under a key of its own | Nothing is overwritten, but two trees then have acknowledged nodes under one name. It reports the loss, for a listing at each read of a descriptor |
| Refuse each MinIO that takes `If-Match` on an absent key | That refuses one drive and four, which are safe, and the only release that the tests have |
| **Refuse a write quorum of 2** | Chosen. It is the manual's rule, and costs one unsigned request at a start |

Only the last was built. No client can be safe on a store that hides a key and ignores conditions, so the layout in which one drive at a time suffices is refused. Two drives have the same quorum and go with it, although they took no write in an outage.
The script passes by that refusal, and its control still runs on four drives. `a_cluster_on_minio_with_too_few_drives_can_only_move` covers the commands.

**Left:** five drives or more, as in the table, and a gateway that hides the health check. `backup` now checks the backups' bucket too.


## Can a create be made harmless?

**It cannot be refused.** Whatever records a create writes, they may all be written while the same drives are away, and are then all hidden together. A record that is older does not help: the write that adds the name to it is hidden too, so it reads as its older version or as absent. Nodes keep nothing. So a store with a hidden tree answers as one without that tree, on which a create must succeed.

**It deletes no node.** Only the descriptor and its second record are keyed by the name. All else lies under the incarnation's random id, and is collected only once a descriptor has retired that id. In `a_create_over_a_hidden_tree_deletes_none_of_its_nodes`, the hidden objects return, the cluster runs for ten minutes, and the tree reads back whole once those two objects are put back. That is one seed of the simulation, and was not tried on MinIO.

**It could be reported once the drives are back, and is not.** So it stays a known issue.

| option | why it was not built |
|---|---|
| A record for each first create, under a key of its own | It needs a listing for each read of a descriptor, and a way to settle two trees under one name |
| Search `trees/` for open manifests that no descriptor names | It reads every descriptor, cannot tell the tree's name, and must tell this from each abandoned restore and pruning |
| Refuse every MinIO in which two write quorums can share too few drives to read | That leaves only one drive and four, of the layouts that were tried |

The first two are further mechanisms for a store that loses confirmed writes, which the fault model has closed.
