# A repair's fence had become part of a comment

**Found by** reading. The line was `// The store may also have lost what stopped the epoch's fence_open_log(&writer.partition).await?;`.

**Cause.** When the repairs moved into one folder (6c53930d), a replacement joined the call to the comment above it. So a repair that added lost epochs to a manifest no longer fenced the owner before them, which could be only paused. The call had no guard's mark, and no test needed it.

**Fix.** The call is back, with a mark. A search for other comments that end in `.await?;` found none.

**Test.** `a_repair_that_adds_lost_epochs_to_a_manifest_fences_the_owner_before_them`.
