# Why the fault model's edges are where they are

[The fault model](../docs/guarantees.md#the-fault-model) stops in five places. This entry has the reason for each, and the tests on both sides.

What other systems do is from their published designs. None was run for this comparison.

| edge | why it can't be moved | other systems | tested inside; beyond |
| --- | --- | --- | --- |
| An item expires in a halt. | No batch may include an expired item, and a relay must answer before it can know how long a halt will last. Any deterministic consensus can be made to spend a round on each faulty builder: [a third, chosen for one height](bugs/bug-92-seats-picked-for-one-height.md), halt the chain for all their turns. | CometBFT halts likewise, and keeps its mempool only in memory. etcd, TigerBeetle and Kafka block. | `TestAnItemIsIncludedIfItOutlivesAHaltAndOtherwiseExpires` has both sides. |
| Every copy is gone. | Bytes that no honest disk has can't be rebuilt. Without a lost batch's list of items, including [an item that it might have held](bugs/bug-18-a-lost-batch-bars-other-items.md) could repeat it, so that item waits and stays `undecided`. [A vote that left no trace](bugs/bug-90-a-vote-that-nobody-kept.md) looks like one that was never cast, so its builder may sign again. | etcd needs a backup once a majority is lost. TigerBeetle and Kafka stay unavailable. CometBFT can sign twice after losing one file. | `TestTagsStandInForALostBatch`, `TestABuilderThatForgetsDoesNotSignTwice`; `TestAnItemIsIncludedThoughEveryCopyOfABatchAndOfItsTagsIsGone`, `TestABuilderSignsNoStepTwiceThoughEveryCopyOfItsVoteIsLost` |
| Old disks don't show. | Nodes that are restored from snapshots see just what they would after a power cut in which the nodes that know more died. They must go on in that case, so they can fork in this one. Waiting for every node after every restart would let one dead relay stop the chain. | None of the four is designed for whole disks that go back unnoticed. | `TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch`; `TestAWitnessOnAnOldDiskThatDoesNotShowWitnessesBothBranches` |
| A quorum's clocks are wrong alike. | Machines that were off for an hour look like machines whose clocks jumped an hour. They must go on in the first case, so they misdate batches in the second. | CometBFT and TigerBeetle take a majority's wrong time too. | `TestARelayThatOnlyLiarsAnswerRejectsNoValidItem`; `TestTheChainGoesOnPastAFalseDate` |
| Former builders mislead an isolated new node. | Their keys still sign, so they can send just what they would have sent had they stayed. A checkpoint only moves the starting point. | CometBFT's light client has the same limit. The others trust every member. | `TestANewNodeThatHearsTwoHistoriesAsksForACheckpoint`; `TestAFormerQuorumMisleadsOnlyANodeThatHasNothingButGenesis` |

Answers after a fork are beyond the model too. If a quorum of builders is restored to a chain that was abandoned after a fork, wiped relays [give final answers from it](bugs/bug-984-one-side-of-a-fork-has-no-alarm.md). No test shows that case.

The tests of [the cases at the edges](../docs/guarantees.md#cases-at-the-edges) are the ones marked with their numbers.

## How far the promises have been tried

- Six ticks is tested with a tenth of the relays hostile, and with 7 of one relay's 8 peers and 90% of one builder's relays hostile.
- The attack of [items that only the proposer has](siege.md#private-blocks) has been run only with seven builders.
