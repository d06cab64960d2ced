# Guards are marked in the source

`crates/sim/guards.toml` quoted 192 pieces of the engine, each with an edit that took a guard out. Any rename or move broke
it, far from the code that had changed, so it stood in the way of every redesign. Now a comment on the line before a guard
names it and gives the edit. It moves with the code and is deleted with it.

| option | verdict |
|---|---|
| A macro such as `guard!("name", condition)`, switched at run time | Not built. One build would serve all removals, but it puts test switches into the product, and many removals are no condition |
| `cargo-mutants` | Not tried. It cannot make the removals that take several edits, nor the planted races |
| Comments with four forms of edit | Chosen. `drop` and `if` quote nothing, and the others quote a few words of the line below |

A script converted the entries, choosing the shortest edit that gave the same result. 29 of its choices were cryptic
(`1` -> `99`) and were written by hand. For each of the 192 guards, the files that the old and the new script produce were
then compared token by token, without comments. All were equal.

The marks do not say what goes wrong without the guard, since the code and its comments are beside them. The old file did:

| guard | without it, in 0.7.0 |
|---|---|
| `fence` | A new owner writes no fence, and commits straight into the next slot |
| `callers-witness` | A node answers callers that use another store |
| `addressee` | A node answers calls that are meant for another life |
| `voters-witness` | A candidate counts the vote of a node on another store |
| `witness-in-the-slots-store` | A commit does not check the one of several stores that takes its slot |
| `fences-stay` | The collector deletes fences like any other slot |
| `floor-check-of-contenders` | A contender that wins a slot does not check that the floor is below it |
| `floor-check-of-readers` | A reader takes any missing slot for the end of the log |
| `nonce` | Slots are told apart by their content, with no random nonce |
| `read-back` | A refused create means that another writer has the slot |
| `identical-retry` | After a write of unknown outcome, the owner offers the same slot its next group |
| `freshness-of-nodes` | A node that the view at hand lacks is unknown, with no proof |
| `freshness-of-owners` | An owner refuses without first proving that it still owns the log |
| `proof-of-unknown-parents` | An owner that has given a batch up refuses the next for its parent |
| `committed-opening` | An owner believes in a stream's first id before it has committed the opening |
| `random-first-ids` | An owner starts at the same stream and sequence number in every tree, and after every restore |
| `taken-stream-numbers` | An owner counts on through stream numbers that an earlier one gave out |
| `banks-of-the-next-tree` | A name's next tree starts in the bank of the one before |
| `freshness-of-banks` | An id in a bank that the node has not heard of is in no partition |
| `witness` | A node takes any count in its witness for its own |
| `slot-before-a-commit` | A busy owner acknowledges a slot without finding those before it |
| `witness-after-a-silence` | After a silence, an owner checks only its own log |
| `stopped-nodes-write-no-slots` | A node that has stopped takes its partition over again |
| `last-slot-of-readers` | A reader adds slots to its view without checking that the last one is still there |
| `restores-need-a-new-incarnation` | A tree is restored over what its drop has left |
| `backups-are-whole` | A backup takes for granted what an earlier one has copied |
| `backups-keep-fences` | A restored tree lacks the fences of its merged slots |
| `second-slot-before-a-commit` | An owner looks only for its last slot, which may be a stray |
| `slots-follow-their-epoch` | A view takes any slot with the next number |
| `manifests-of-one-history` | A view takes any manifest with a higher version |
| `watch-of-views` | A node that answers from its caches never looks at the log again |
| `strays-are-no-holes` | Any slot past the log's end shows a hole |
| `strays-need-a-witness` | A slot whose writer's witness is gone counts as a stray |
| `witnesses-refute-strays` | No witness shows a slot to be a stray |
| `vouchers-are-renewed` | A commit is offered again with no look at the store |
| `strays-give-way` | An owner loses its partition to a stray |
| `only-strays-give-way` | An owner of a lost history replaces a slot of the new one |
| `token-of-this-history` | A token is taken once the logs are as long as it says |
| `deletes-after-an-outage` | A delete is sent with no look at the witness and the root |
| `watermarks` | A manifest that is older than its watermark is believed |
| `late-watermarks` | The first write of a watermark raises it |
| `late-closing` | The first write after a drop closes the manifest |
| `numbers-by-the-clock` | A manifest that is begun again counts its jobs from the start |
| `restores-claim-their-incarnation` | Restores of different histories share an incarnation |
| `manifests-go-forward` | A manifest that is older than one read before is ignored |
| `descriptors-go-forward` | A descriptor that is older than one read before is ignored |
| `holes` | A missing slot is the log's end, whatever follows it |
| `listing-for-holes` | No listing looks past the log's end |
| `freshness-of-trees` | A refusal stands without a second look at the tree's descriptor |
| `claim-revocation` | A job publishes although its claim was revoked |
| `claims-protect-files` | The search for orphans deletes the files of jobs that are still claimed |
| `files-of-later-jobs` | The search for orphans deletes the files of jobs that the manifest has never heard of |
| `lost-manifests` | A lost manifest reads as an empty one |
| `swaps-of-lost-manifests` | A swap begins a lost manifest again |
| `lost-descriptors` | A tree that no descriptor shows live is collected |
| `names-of-lost-descriptors` | The levels and streams' names of a tree that no descriptor shows live are collected |
| `seals` | A job is published under a claim that is older than its uploads |
| `distinct-seals` | A copy or a repeat of a write carries the same seal |
| `published-files-stay` | A worker that no longer finds its claim discards the job's files, although its own lost swap may have published them |
| `archived-files-stay` | The search for orphans does not ask the archive about a run's files |
| `fences-are-no-garbage` | A merge of the log records its fences as garbage |
| `manifest-swap` | Manifests and descriptors are overwritten with no If-Match |
| `retry-after-collection` | A read fails when compaction has replaced its file |
| `checksums` | No checksum is compared |
| `merge-balance` | A merge is published without comparing its sum with its inputs' |
| `gap-check` | A path's pieces are not checked to continue one another |
| `remade-part` | A part that was dropped for a slow client is continued, even if it has come out differently |
| `closing-fence` | A drop does not close the logs |
| `backpressure` | Appends go on however far compaction is behind |
| `store-probe` | A node does not probe the store's conditional writes |
| `hedging` | A slow request gets no second copy |
| `link-order` | Derived work takes a full link as freely as commits do |
| `copies-budget` | Every slow request is copied, again and again |
| `absence-is-named` | Any 404 means that the object is absent |
| `merged-reads` | Identical reads in flight are each sent |
| `commit-lane` | Commits wait in the same queue as queries' reads |
| `version-counter` | A swapped record carries no rising version |
| `small-caches` | A cache has eight shards however small it is |
| `durable-stragglers` | Only the compact node's memory says that a dropped tree must be emptied again |
| `first-offer-wins` | A later offer takes a stream's name from an earlier one |
| `fresh-stream-names` | A stream's name is looked up in a tree that has been dropped |
| `fences-are-no-lag` | An unmerged fence counts as merge lag |
| `whole-bases` | An ancestry is completed from a base that is thin itself |
| `probe-of-the-address` | A heartbeat counts although the member's address does not lead to it |
| `majority-in-elections` | Any member that has lost the coordinator may replace it |
| `patience-of-a-minority` | A coordinator that is cut off suspends all the others at once |
| `slow-members` | A very slow member keeps its work |
| `shared-slowness` | A slow member is suspended although its peers are slow too |
| `shared-stalls` | A member is silent after 1.4 s although its peers keep stalling for longer |
| `room-for-the-work` | A busy member is suspended although the others are full |
| `a-third-at-most` | Any number of members that answer are kept from work |
| `several-keys` | One slow key makes a member think that it is cut off from the store |
| `strikes-of-an-address` | Each new life of a node in a restart loop is given partitions |
| `probation` | A suspended member serves again as soon as it answers |
| `twins` | Two nodes that advertise one address both keep running |
| `detours` | No third node relays round a cut |
| `balance` | Partitions stay where their hash puts them, whatever the load |
| `chores-in-turn` | All chores start at once, however far behind the store is |
| `slow-appends` | A retry starts again, however far the last attempt had come |
| `digest-of-slow-appends` | A batch takes the outcome of any slow attempt with its first id |
| `barrier-of-slow-appends` | An earlier attempt's outcome is passed on with no look at the store |
| `tail-is-stored` | A reader does not look whether the store has what an owner gave it |
| `tail-is-no-proof` | A reader takes the owner's word for the end of the log |
| `race-in-renewal` | The read of a manifest ends its renewal, although a renewal may join that read later |
| `race-in-flights` | A flight gives its result before it stops taking callers |
| `race-in-refresher` | A read counts as begun only once it has read |
| `race-in-chores` | A chore looks for requests and closes in two steps |
| `race-in-outbox` | The outbox looks for news and closes in two steps |
| `race-in-log` | The log's writer looks for entries and ends in two steps |
| `snapshot-without-orphans` | A snapshot takes the logs' ends as they were read |
| `stamps` | A scan takes all of a merged block, whichever slots its nodes came in |
| `children-of-one-snapshot` | Each page of children takes a snapshot of its own |
| `incarnation-of-the-owner` | A forwarded command's receipt names the tree that the forwarding node remembers |
| `stamps-in-excerpts` | A scan takes all of an excerpt, whichever slots its nodes came in |
| `token-of-this-tree` | A token is taken whichever tree gave it |
| `level-job-numbers` | A lost manifest of the levels is begun again with the first one's job numbers |
| `deleted-levels` | A node keeps the levels' manifest that it knows after that was deleted |
| `files-of-lost-levels` | The spans of a lost manifest are never collected |
| `published-spans-stay` | The search for orphans takes every file of spans for one |
| `lost-builders` | Nobody revokes the claims of a builder that is gone |
| `repairs-claims` | Builders revoke a repair's claim as they would a dead member's |
| `putting-off` | Builders keep no note of the nodes that damage hides |
| `draining-after-a-takeover` | A takeover is of one merge, so the node that has failed may claim the next |
| `dead-repairs` | The claim of a repair that died stays for ever |
| `merges-do-not-wait-for-levels` | A partition's merges wait for the levels' manifest |
| `crowded-level` | Lists wait for more gain even when those above them hold up all windows |
| `shared-trunks` | A branch copies all of the trunk between its fork and the anchor above |
| `damaged-spans-read-as-absent` | Damage to the levels fails a query |
| `later-copy-wins` | A span that is built again keeps its first row |
| `damaged-spans-are-forgotten` | A node keeps the place of a span whose body was damaged |
| `unreadable-is-no-hole` | A span whose blocks cannot be read looks like one that is too large |
| `copies-follow-other-branches` | A query takes all of a copy that a row uses a part of |
| `levels-of-dropped-trees` | What a builder writes after a drop stays |
| `store-clock` | A node goes by its own clock |
| `coordinators-clock` | Members' clocks may be a second apart |
| `verify-compares-spans` | verify trusts a span whose checksums fit |
| `verify-knows-what-waits` | verify takes a span that is not built yet for a lost one |
| `repair-only-when-asked` | verify repairs unasked |
| `later-manifests-stay` | A repair deletes a manifest that a later version wrote |
| `closed-snapshots` | A backup takes each log as far as it has read it |
| `backups-check-reads` | A backup copies whatever a read gives |
| `backups-replace-nothing-sound` | A backup overwrites another history's copies before its commit |
| `claims-are-taken-over` | A restore publishes the incarnation that a later snapshot is being copied to |
| `drops-close-the-last-slot` | A drop takes a hole or a damaged slot for the log's end |
| `closed-manifests-stop-commits` | An owner whose slots are all merged commits under a closed manifest |
| `one-backup-commits` | A backup commits over one that has overtaken it |
| `backups-go-forward` | A tree that has lost appends replaces the backup that has them |
| `restored-stream-names` | A name is restored without its stream |
| `late-first-manifest` | The write that creates the levels' manifest also sets its first job number |
| `banks-of-a-snapshot` | A snapshot holds nodes of a bank that its node has not heard of |
| `recall` | A question looks the same ancestors up again for each hit, once the node's caches have dropped them |
| `key-at-the-node` | A key's hash is trusted without a look at the node |
| `rows-read-ahead` | A job that leaves its merge to the next drops the rows that it has read and not used |
| `doubts-of-senders` | A node goes on routing a command by a tree that has been replaced |
| `doubts-of-owners` | A node turns commands away by a tree that has been replaced |
| `side-by-side-walks` | A walk down a subtree looks its branches up one after another |
| `fences-are-no-files` | A description counts a fence until it is merged |
| `owners-memory-is-confirmed` | An owner merges from memory the slots that a restore has lost |
| `stuck-mergers` | An owner waits for the claim of a compact node that serves, however long |
| `lost-mergers` | Nobody revokes the claims of a node that died in a partition's job |
| `keys-of-a-joined-block` | A head from before a merge takes the keys from the start of the block that it was joined to |
| `keys-of-a-resent-node` | A resent node is compared with a digest that lacks its key |
| `unwanted-keys` | A request for the heads of spans passes over keys that the query does not return |
| `keys-beside-heads` | A path reads its blocks' keys only once it is resolved, which takes another round |
| `acknowledgements-wait-for-the-end` | A commit is acknowledged with no record of the log's end |
| `publishing-looks-for-files` | A job is published although the store lacks its files |
| `merges-give-way-to-repairs` | A repair waits for the merge that fails on the damaged file |
| `probe-before-a-damaged-roster` | A node takes the roster for damaged although other objects read badly too |
| `no-new-end-at-a-hole` | A repair writes the record of a log's end again although slots follow a hole |
| `look-at-parents` | A parent of another partition is taken from this node's cache with no look at the store |
| `witness-and-roster-both-lost` | A node whose witness was deleted goes on when the roster is too |
| `abandoned-openings-are-checked` | An abandoned opening is passed on with no look at the store |
| `closing-fence-of-a-live-tree` | A closing fence that a restore has overtaken closes the copy's log |
| `second-look-of-a-drop` | A drop closes a log a second time with no look at the descriptor |
| `last-look-of-a-drop` | A drop's last swap takes a live tree for a finished drop |
| `footing` | A child is committed straight after a parent in another partition |
| `settled-footing` | A slot counts as a footing while a second attempt at it may still land |
| `slot-of-an-overtaken-record` | An owner leaves its record in a copy that lacks the slot |
| `parents-of-later-slots` | An owner puts a slot back although the next has lost a parent |
| `ties` | A partition that has gone back alone leaves its nodes' children in the answers |
| `fence-in-a-strays-place` | The search for orphans goes by the size that a slot was listed with |
| `files-of-overtaken-deletes` | The collector puts nothing back |
| `lag-of-replicas` | A partition's garbage does not outlast a replica's lag |
| `repairs-share-their-holder` | A repair revokes the claims of another |
| `filled-hole` | A proof compares what the log has reached with a view that another reading has moved past a hole |
| `arriving-bodies` | A read whose body is arriving is copied and given up like a lost one |
| `moving-writes` | A commit under 64 KiB is copied without end, and given up while it moves |
| `late-losers` | Nobody hears of a file that the loser of a race has created again |
| `news-after-a-search` | News that comes during the last search for orphans starts no other |
| `new-work-first` | A builder tries what is put off before it cuts a window, which then finds no room |
| `departure-from-the-record` | A write that has taken a lost slot's place is part of the log |
| `merges-read-the-record` | A write that has taken a lost slot's place is merged |

## One build for all removals

The removals had never run on the shared log. Each of the 210 needed a build, and then every test. One build of the stories took 36 CPU-minutes.

| option | verdict |
|---|---|
| A macro at each guard | Still no. It needs an edit in every file, and many removals are no condition |
| Several removals in one build | No. A failure would not say which one was noticed |
| In the scratch copy only, give each function one more body for each of its guards, and choose by a variable | Chosen. The marks stay as they are, and the product has no switch |

201 guards share that build. Six edit a constant, a signature or a struct, and need their own. The other three marks had never compiled, and a fourth had matched inside a string.

The switch also shows which tests reach a guard, so only those are run, the cheapest first, until one fails. Its name is kept for the next run, which confirmed 65 guards in a few minutes.
A guard that no test notices still costs all the tests that reach it. At first three such guards held up all the others, so now every guard gets 15 CPU-seconds before any gets more.

The first run, on fcbf6ee0, took 196 CPU-minutes with its build, and was stopped after 78 guards. It found no test for these:

| guard | tests that reach it |
|---|---|
| `closed-snapshots` | 53 |
| `restored-stream-names` | 47 |
| `patience-of-a-minority` | 532 |
| `lost-descriptors` | 35 |
| `barrier-of-slow-appends` | 11 |
| `parents-of-a-resend` | 41 |

The second, on 44074ac0, found a test for 159 guards before it too was stopped. It found none for `strays-need-a-witness` and `witnesses-refute-strays`, which two tests reach,
`queued-parents-that-are-lost` (6) and `crowded-level` (3). So of 234 guards, 168 have a test, 10 have none, and 56 are undecided. The three mended marks have not been built.

The first test that fails counts, so read its message. The removal of `slot-before-a-commit` ends every busy owner at once, and so shows nothing about safety.

## The run on b160eb27

It had spare cores for 75 minutes. Of 311 guards, 279 were noticed by a test, and one that needs its own build keeps its earlier test.

Some stories had lost their point. The record of acknowledgements shows the same losses as older guards, so they passed without those. `slots-in-the-third-key` and `fences-spare-ended-epochs` are noticed again since their stories also run with that record lost, and `commands-only-read` has a new story.

No test notices `takeovers-write-first`, `drops-fence-unknown-writers` or `parents-of-a-resend`. The other 25 that `noticed-by.txt` lacks are undecided: most had passed 100 CPU-seconds of the likeliest tests.
I wrote or widened stories for six of all these, and each passed without its guard: `drops-fence-unknown-writers`, `parents-of-a-resend`, `denied-manifests`, `gaps-of-other-trees`, `work-of-departed-nodes` and `new-keepers-are-told`. A later check probably stands behind each, but I did not trace which, and so deleted none.
