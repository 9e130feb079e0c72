# A call's proof takes the link's turn

**The problem.** Promise 4 allows n+1 proofs in any n ticks. Bequests, appeals and resubmissions carry proofs on connections of their own, which nothing counted.
Once the simulator's tap counted them, a sharded network with a tenth of its relays signing rivals broke the promise between every two builders. A builder's export already takes every turn.

| option | verdict |
| --- | --- |
| A call waits for a turn that the link leaves free | Not built. With exports there is none, and an orphan has no other way: see [bug 520](bugs/bug-520-large-orphans-are-late.md). |
| **A call takes the next turn, and the link's proof is then too early** | Kept. That builder gets the lost export's segments a tick later. |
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

## Getting some of the wait back

In `sharded-hostile` at a quarter of its size, cut at 30 s, only 1% of the relays sign rivals. The p99 wait still went from 1.77 ticks to 3.46, and to 3.68 in the worst 10 s. A count of the calls showed why.

- **A bequest went in every tick,** and not in every fourth, so every export was lost. A builder asks an heir again at once to hurry a voucher, rivals keep that up, and each such call carried a bequest. It now only lists.
- **The builder did not know that an export was lost,** so the heir had to ask. It now skips that export, and joins it to the next (`bequest.Proving`).

| simulated, one run each: 240 relays, 20 builders, 2 shards, 4% sign rivals for 36 s | p99 wait | worst wait |
| --- | --- | --- |
| neither | 3.04 | 4.14 |
| a hurried call only lists | 2.69 | 4.04 |
| the export is made up | 3.01 | 4.24 |
| both | 2.43 | 2.97 |

With both, that heat has a p99 of 2.59, 2.87 in the worst 10 s, and a worst wait of 4.46 where it had 5.15. The first table is from before these changes.
A backlog that the heirs have room for can still take every turn, within the allowances.

**Tests.** `TestAskingAgainSendsNoBequestBeforeItsTurn` and `TestABequestTakesTheTurnOfOneExportWhichComesWithTheNext` have those two rules. `regressions/bequests-beside-exports` fails the audit if calls are counted and not spaced. `TestCallsAndTheLinkShareOneProofATick` has real sockets, and `TestNoStallOfALinkOrACallPutsTooManyProofsInAWindow` any order of stalls.
The outside check still counts only the proofs on links. An heir still takes two lists of a giver in a tick, and hangs up on nobody for that.

At full size that backlog cost 40% of the exports: see [bequests in turns](bequests-in-turns.md).
