# A lost descriptor gave an empty tree

- **Found by** the project's own journal.
- **Showed as** `unknown_node` for acknowledged nodes, after a worker's usual `PUT`.
- **Cause.** The descriptor was the only record that a name was used.
- **Fix.** `used-names/NAME` is written after it, by `PUT` and by each takeover. With that and no descriptor, the name is `corrupt`.
- **Cost.** A read for each takeover and each unknown name, and two for a `PUT`.
- **Test.** `a_lost_descriptor_gives_corrupt_and_no_new_tree`; the script `lost_descriptor_gives_an_empty_tree`.
- **Left.** A tree of 0.4.0 has no second record until its first append or `PUT`.
- **Since.** The list of trees includes such a name, at the cost of a second listing. [MinIO may deny both objects.](minio-denies-a-tree.md)
