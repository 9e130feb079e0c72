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

## The two items that were never included

[The soak at 8a60a6c](checks-at-8a60a6c.md#the-soak) owed items 332734 and 334194 a place by height 785, and no batch had them. Its record is gone, but its seed gives its plan, and its report has a timeline.

| | item 332734 | item 334194 |
| --- | --- | --- |
| its client asked for | `logged` | `logged` |
| synced | by relay 12, at 27:23.909 | by relay 14, at 27:29.959 |
| then | The scenario paused relay 12 from 27:24 to 27:31. | |
| from 27:30 to about 28:40 | The whole machine stood still: relays took in next to no bytes, and no batch became final. | The same. |
| at 27:51 by the plan, and at 28:28 in fact | The scenario wiped relay 12. | It wiped relay 14. |

So neither relay ran for a tick between the item's sync and the loss of its disk. The audit goes by the plan, in which both had 20 s to pass the items on, and so it called them owed.

**Played again.** The soak's faults from 26:30 to 29:00 ran on real processes, with the `free` prover. In two runs every process was stopped from outside at 27:30, the lab for 58 s and the nodes for 70.

| | not stopped | stopped | stopped, another seed |
| --- | --- | --- | --- |
| verdict | pass | fail | fail |
| items that were owed, and never included | 0 | 7 | 5 |
| of those, only `logged`, at a relay that was wiped, and never at any builder | | 7 | 5 |

Eleven of the twelve were synced in the last half second before the stop, as item 334194 was. The other was synced by relay 12 just before its pause, as item 332734 was.
The stopped runs also had the soak's other failures: pairs that were never covered, a chain that stood still, and nodes that were "down without a fault". Another 251 and 332 items, some of them `replicated`, expired before the chain went on.

**It is no loss within the fault model.** A `logged` item does not outlive the only disk that holds it. The audit was right to fail the run, since a stall that the scenario did not ask for excuses nothing. So neither was changed.
No record can now show that no peer held the two original items. That rests on the times above, and on the replay.

## The whole soak again

Seed 81407 ran for the whole half hour on real processes ([report](results/soak-free-1.json)). It had two cores of a busy machine, so it used the `free` prover, and nobody sampled its memory or files.
**Of 335,331 accepted items, 107 expired. Each was only `logged`, at a relay whose disk was then lost.** No pair was late, and no item missed its two blocks.

The run failed all the same. 25 old stories took over 10 s, which is [bug 843](bugs/bug-843-thousands-of-old-stories.md). And 34 answers took over 2 s, which was not traced; the report's five examples are refusals, late by 45 ms at most.
After its load the run took four more minutes, in which the lab asks for every story. That round may be why the run at 8a60a6c never ended on its starved machine.

In the simulator, with the `rated` prover, the same seed kept the five promises and missed no block. It failed only by stories that were withheld, as in bugs 843 and [950](bugs/bug-950-a-full-disk-withholds-an-ending.md).
