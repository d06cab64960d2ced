# A close missed the owner of a partition whose manifest was lost

**Found.** A tester, a model, deleted a manifest before its first merge. A close through another node was confirmed, and the owner acknowledged a later append.
Script, and test: `retention/close_misses_the_owner_of_a_lost_manifest`.

**Cause.** The close only reloaded each manifest. A lost one with no data file reads as unwritten, so no epoch was ended.

**Fix.** An unwritten manifest is proved, which finds the owner's receipt. The close then gives `corrupt`. A policy's close shares that code.

**Cost.** A few reads for each partition that was never written.
