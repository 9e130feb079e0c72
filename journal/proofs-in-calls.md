# A call's proof takes the link's turn

**The problem.** Promise 4 allows n+1 proofs in any n ticks. Bequests, appeals and resubmissions carry proofs on connections of their own, which nothing counted.
Once the simulator's tap counted them, a sharded network with a tenth of its relays signing rivals broke the promise between every two builders. A builder's export already takes every turn.

| option | verdict |
| --- | --- |
| A call waits for a turn that the link leaves free | Not built. With exports there is none, and an orphan has no other way: see [bug 520](bugs/bug-520-large-orphans-are-late.md). |
| **A call takes the next turn, and the link's proof is then too early** | Kept. That builder gets the lost export's segments from the mesh, or asks for them. |
| Bequests travel under the export's proof | Not tried. It would cost no export, and is the way to get the wait back. |

A giver makes at most one call to an heir in a tick, so a bequest waits under a tick for its turn, and its pace is as it was.
Only the last byte of a request waits. So an appeal that takes 30 s holds up no link, and its proof counts when it is complete.

**What it costs.** Simulated, one run each, with the prover `rated`: a tenth of the relays sign rivals, and blocks take 4 s. Times are in ticks, before and after.

| relays, builders, shards | p99 wait | worst wait | p99 of `replicated` |
| --- | --- | --- | --- |
| 64, 4, 4 | 2.21, 2.61 | 2.56, 3.65 | 2.4, 2.4 |
| 160, 10, 4 | 2.17, 2.91 | 2.61, 3.83 | 2.4, 2.9 |
| 400, 40, 2 | 1.73, 2.83 | 2.56, 4.47 | 1.9, 2.9 |

The bound under attack is 3.5 ticks. It was not measured at full size. A network with no orphans makes no such calls, and pays nothing.

**Tests.** `regressions/bequests-beside-exports` fails the audit if calls are counted and not spaced. `TestCallsAndTheLinkShareOneProofATick` has real sockets, and `TestNoStallOfALinkOrACallPutsTooManyProofsInAWindow` any order of stalls.
The outside check still counts only the proofs on links. An heir still takes two lists of a giver in a tick, and hangs up on nobody for that.
