# Revisions: a late change undoes nothing newer

## The problem

A request for a policy named only the tree's incarnation. A tester of retention, a model, had a gateway delay one, and it came back after a confirmed withdrawal and dropped the tree.
Marks and rules had the same defect. So did a write that reached the store late, since a withdrawal that found no policy wrote nothing, and left the ETag as it was.

## The options

None but the last was built. They were weighed against the scripts and their likely variations.

| option | why not |
|---|---|
| `If-Match` on the descriptor's version | The keeper writes it every 2 s, and growth does too, so a person at a prompt would always be stale |
| A counter of changes | A client whose reply was lost gets `conflict` for its own change. Comparing values cannot tell: an equal setting is a change too |
| A random id for each request, remembered for a while | It stops repeats, but not a first copy that arrives after its caller has given up |
| Both of those | Two parameters, and every caller needs randomness |
| **One revision, a hash of the one before and the request** | chosen |

The record keeps its last 256 revisions, at about 11 bytes each. A repeat hashes to one of them, and gets 200. Many workers that set the same policy at once make one write.

Each revision has a **subject**, and only a later change of a subject that the request might undo is a conflict. Without that, marks of different bugs would collide, and so would a close and a policy.

## Should a client try again after `conflict`?

Its caller is still waiting, so that would be linearizable. But a `retain --drop` that a gateway holds for a minute would then overrule a colleague's withdrawal. So only changes that replace nothing are repeated, such as a close.
The cost: of two different policies that are set at once, one now fails, where 0.8.0 let the later win.

## What is left

- A request without `revision` takes effect whenever it arrives, as in 0.8.0.
- A repeat that comes more than 256 changes late gets `conflict`, although it has taken effect.
- A failover takes the revisions back too, so a request that is delayed across one can take effect again.
