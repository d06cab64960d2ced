# MinIO with three drives denied a tree, and `PUT` replaced it

- **Found by** a model that checked Rootline against outside services.
- **Showed as** an acknowledged node that was unknown for good, after two separate outages of one drive.
- **Cause.** MinIO answers `NoSuchKey` for an object without a quorum, and ignores the conditions of a write to it. It denied the descriptor and its second record alike.
- **Fix.** It still lists them. So a descriptor or a stream's name counts as absent only if a listing agrees, and a listed slot that cannot be read is a hole. Refusing that release would also have refused its safe layouts, which `docs/stores.md` names.
- **Cost.** A listing for each unknown or new tree, and for each new stream's name.
- **Test.** `what_the_store_lists_and_then_denies_is_not_taken_for_absent`; the script `minio_drive_outages_lose_a_tree`.
- **Left.** A stalled owner's write can still replace a fence that MinIO denies. No client can make a store keep a condition.
