# Half an hour of faults

No scenario ran for over a few minutes, but stories live for 13, and builders in the lab never pruned. So nothing had
shown that a node levels off. The results are in [testing.md](past-runs.md#half-an-hour-of-faults). All runs were of real
processes at the `rated` prover, alone on an 8-core machine that was 45% busy.

The faults were drawn once, by [draw.py](../test/soak/draw.py), before any run. Killing every node in turn would have
hidden any leak, so five nodes are never restarted. The limits on growth were set before the run ended.

## What it found in the system

**Notices kept their blocks' proofs.** Heap profiles of the builder showed 39 MB of 157 in decoded blocks, though
CometBFT keeps four. A settlement was a slice of the block's bytes, so each of the 250 notices in the archive kept a
128 KB proof that the archive's bound did not count. It is now a copy: `TestASettlementDoesNotKeepItsBlockInMemory`.

*A wrong guess:* that the builder's steady 30 MB a minute was a leak. Most of it was the archive on its way to its bound
of 96 MB, since even an empty census takes 360 KB. It stopped after nine minutes. Resident memory then still crept from
369 to 387 MB, while the collector's goal stayed near 330.

## What it found in the checks

| check | what it said | what had happened | what replaced it |
| --- | --- | --- | --- |
| spot checks, in a one-minute trial | promise 1 broken once: a builder announced an item, and then had no proof of it | The lab excused this if the builder called the item included, which a builder never does: it forgets it. So any block between the announcement and the question failed a run. The trial kept no record, so this cause is inferred. | Excused only if the lab itself had seen a finalized batch with the item, within a tick. |
| stories | a final answer changed, 24 times | Each went from included to unknown, over 11 minutes after its expiry: the documented retention. | Unknown is excused from that millisecond on. Any other change still fails. |
| growth | relays' mean open files rose 26%, and goroutines 10%; the limit is 5% | Files stay at 25, but for 120 s after a pause the clients keep 60 more connections. Those relays had five pauses in the last quarter, and two in the third. | Each node's lower quartile, at the same 5%. It catches one file leaked every 200 s at one relay. |

Someone who had not written these three changes reviewed each. The half hour was not run again: its record and series were
judged again. A later run of the first 15 minutes, at `4fc501f`, began before the check of stories was replaced; it failed that
check 14 times, and its record passes the new one. With the settlement copied, its builder stopped at 306 MB, against 374.
