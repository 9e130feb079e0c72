# Bug 613: the chain forked by itself when every folder was restored, or wiped

**Found by** an independent check of a record of clients' requests, on real processes.

**How it showed.** Every folder was restored from a `cp`. Each relay logged that its folder was a copy, but the builders voted. Another batch became final at the same height, and a final item's fate became `never`.
Wiping every disk did the same.

**Cause.** A survey ended once every node had answered, even if each of them might have forgotten. A launch needs that rule, and nothing told a launch from a loss. Builders did not notice a copy at all.

**Fix.** A builder now knows what its disk is worth (`witness.Memory`). If it has lost a part of the past, it ends its survey only on the word of nodes that have not, or of its operator.

| the builder's folder | how it can tell | it needs, beside every node's answer |
| --- | --- | --- |
| a copy | `chain/origin` has the birth of the folder in which it last saw the chain go on | so many relays that are not blank that every majority has an honest one, or over a third of the builders with their surveys ended |
| no record of votes, in a network that has launched | some node has a notice, or an empty file beside its key says so | one such relay or builder |

The operator's word is `tidewater checkpoint --renew`, which already meant that the chain has made no later block. It counts only if it is dated after the first start on the doubtful folder, so one that stays in the settings excuses no later loss.
No message has changed, and an older release ignores the two new files. On macOS a folder's number now stands for its birth; that was only compiled.

**Tests.** `TestAfterEveryDiskIsLostTheChainWaitsForAnOperatorsWordThatWorksOnce` on whole nodes, and `TestNodesThatMayAllHaveForgottenWaitForAnOperator`. In the first script the builders now wait, and the fate is 503.

**Cost.** To move most relays' and builders' folders at once looks like a restore, and needs the word too. So does the first script's control, in which one relay of four keeps its disk. A builder syncs one small file twice in each life.

**Tried, and not kept.** At first any doubt of the engine's counted as a loss. But it also doubts the record of the seat's last key, and `TestARelayFindsTheOnlyBuilderUnderItsNewKey` halted.

**What is left** is [bug 720](bug-720-empty-builders-and-one-witness.md).
