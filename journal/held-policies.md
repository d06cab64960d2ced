# Holding retention policies when the store may have gone back

## The problem

A tester set a policy to drop a tree after 40 s, copied the store, withdrew the policy and failed over. The policy came back and dropped 119,609 nodes.
The same happens to a policy that was lengthened after the copy, to a tree that looks idle only because its later appends were lost, and to a backup that is restored to undo a policy's drop.

## Why every restart of all nodes must count

Take two histories. In the first, all nodes stop and start again. In the second, all nodes stop, the store is copied, the cluster runs and a policy is withdrawn, all nodes stop, the copy is put back, and they start.
Nodes keep nothing, and the store has the same bytes in both. So a cluster that carries the policy out in the first also does in the second. Either a plain restart holds policies, or a failover can delete a tree.
A held policy costs storage until somebody resumes it, and the other choice costs the tree.

| option | verdict |
|---|---|
| Start the idle time anew after a restart | It only delays the drop. The tester's tree would have gone 40 s later |
| Let `rootline recover` hold the policies | An operator may skip it, and it has nothing to do after a clean copy |
| Hold only if the last stop was not orderly | The docs advise copying a stopped cluster, and that copy looks orderly |
| Hold only if the roster is older than some minutes | A quick failover passes |
| Tie a policy to its keeper's life | Every restart of a compact node would hold it |
| Hold for one more period, and then go on | Nobody may look in that time |
| Tie a policy to the cluster's **uptime**, which the roster names | Chosen. It costs no request, and restarts one by one hold nothing |

## The rule

A policy acts only in the uptime in which it was set. Whoever writes the roster begins another uptime unless it, or a member that it asks, has followed the roster up to that version.

| case | what holds the policy |
|---|---|
| All nodes are restarted, or exit after a failover | The new coordinator finds no member that has followed. One that has not noticed the loss knows a later version, and does not count |
| One of several stores goes back, and an idle node never notices | A node that stops tells the others, which ends the uptime |
| The rollback loses only the withdrawal | The node that changed the policy reads the descriptor again after 5 s, and stops |
| A node slept from before the copy until after the failover | It has learned no roster for a minute, so it does not count. An outage of the store that long holds the policies too |
| The keeper has not noticed the failover yet | It reads the roster and its witness before it closes, prunes or drops |
| A backup is restored | The restore clears the policy's uptime |

A close, pruning or drop that the copy shows as begun goes on. Nobody can withdraw one, so the lost history had it too.

## What is left

A node that slept for less than a minute, over the copy, the withdrawal and the failover, can vouch for the copy if every other node was killed before it noticed. A shorter limit would hold all policies after brief outages.
And a drop whose write was already on its way at the withdrawal can land in the copy.

The read after 5 s compares only the descriptor's version, and a keeper that adds idle time meanwhile raises that past the lost one. My first story missed this, since its rollback also lost a witness's write.
An untried fix is to acknowledge a change of policy only after two more rosters, so that every rollback which loses it loses one of those.

Held policies show in `trees --long`, in descriptions and in their keeper's log. No metric or alert counts them.
