# A second restore doubled the lines that were being sent again

**Found by** a tester, which is a model.

**How it showed.** An operator restored too old a backup, and then the right one. A worker had sent the lost lines again in between, while the tree was dropped. The tree then had each of them twice.

**Cause.** The lines were taken as new nodes, since the first ones were lost. When those came back, nothing looked at the copies that were still in the spool.

**Fix.** The window's index gives a key its first node that is not gone, and names the later ones, its twins. The sender waits for that list, and gives twins and their children back, to be withdrawn and taken again. A twin then becomes a repeat. A parked node is looked up in the window when it is released. Each start finds the twins anew, so nothing more is stored.

**Wrong guess.** That cured restores, but the test uses failovers, and still failed. A failover keeps the incarnation, and this one took nothing away, so the agent never saw that nodes had come back. Each change of stream now also asks the earlier streams that have lost nodes.

**Not chosen.** Giving the whole backlog back would need no list. But it writes the backlog twice, for which a full disk has no room.

**Cost.** One more look into the window for each key at a start, and for each node that has waited. A start seals each stream that has lost nodes again.

**Left.** If the agent is killed between withdrawing a twin and its child, the child is refused. That is by reading.

**Test.** `lines_that_were_sent_again_before_a_second_restore_brought_them_back_are_saved_once`.
