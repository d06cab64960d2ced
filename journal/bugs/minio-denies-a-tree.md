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
These runs are too few to say whether it has become more likely. Why MinIO leaves the key out only under load is not traced.

The script is unchanged, but marked open, so it no longer guards the listed case on real processes. The story above still does. What is left to try is refusing that MinIO at the start, or only its layouts with too few drives.
