# The long tier and three independent tests, at 2a9c06a

## The long tier

It ran once, to its end, in 3,781 s on 32 cores with nothing else computing ([summary](results/long-2a9c06ad8aa4.txt)). Of its 42 steps, 29 passed, 2 failed and 11 had no verdict.

In those 11 the host took 11 to 37% of the machine's time. Each kept its own expectations all the same: the scenarios passed, `restored` stood still once as it must, and the 12 scenarios of the outside check stayed within their marks.

| failure | cause | what was done |
| --- | --- | --- |
| `TestABlockWaitsForFewSyncsInARow`, under the race detector. It failed so at 594437d too. | The test divided a block's time by that of a sync, so 200 ms of computing passed for a tenth sync. With syncs of 200 and 400 ms, a block took 1.82 and 3.62 s, or 1.90 and 3.70 s under the detector. That is 9 syncs each time. | The syncs now double in length until the computing can't matter. Ten syncs in a row still fail at any length. |
| `TestANewNodeThatHasHeardTwoHistoriesStopsUntilItHasACheckpoint`, likewise. | It waited for 100 blocks within the one minute that is meant to end a hung test. Its log shows 61 blocks, none over 3 s apart. | Each block has its own wait. |

The other failures at 594437d, `shards-local` and five tests of `race_realtime`, did not repeat.

## The independent tests

Three ran on real processes. Each read the code and wrote its rig for 38 minutes, and then tested for 30 to 40.

| part | what held | finds |
| --- | --- | --- |
| Clients' records, against the promises | 485,000 items and 1,007 faults gave no wrong final answer, fork or broken order. It did not judge rows 21, 22, 47 to 49, 53, 102, 103, 106 to 111, 113 or 116. | 862, 871 to 874 |
| The core, with changes to the roster, wrong clocks and hostile nodes | 13 random runs, of 19,000 items, lost nothing. | 863 to 866, 868, 870 |
| Clients, recipes and embedding | 65,000 items under faults agreed with the chain. `verify` refused 326 spoilt files. | 851 to 861, 867, 869, 875 |

## What the fixes cost

These compare db17d08, which has the fixes up to bug 875, with 594437d.

| check | 594437d | db17d08 |
| --- | --- | --- |
| `bench --for 20s` on real processes, alternately: the p99 of a tick's work | 127, 115, 115 ms | 116, 119, 113 ms |
| `sharded`, simulated | passes, with a p99 of 2.72 ticks | the same |
| `sharded-faults`, simulated | fails: 1.08% `unconfirmed`, and a builder is not ready twice | fails: 1.05% `unconfirmed` |
| `sharded-hostile-builders`, simulated | fails: 0.27% `unconfirmed` outside repair; the worst wait is 4.77 ticks | fails: 0.28%, and 5.60 ticks |

## Seen and not traced

- `TestAVisitorFollowsAnItemOnThePage` failed once beside four full-size simulations. The page sends its item only once, so a refusal would explain it.
- At a load average of 300, `conformance/run --safety chain` had too few items accepted for a verdict. It had two thirds accepted at a third of that load.
- `builders-disks` failed on three cores, and once missed `lost_batches_are_accounted_for`.
- Since a call for fates can succeed in part, the outside check gets 28 to 61 refusals of evidence in a run, where it got one at most.
- In networks that were raised 37-fold, a halt of 25 s broke the two blocks in 3 runs of 3, and 34 short-lived `replicated` items expired. That looks like [bug 28](bugs/bug-28-a-backlog-after-a-halt.md).
- A builder's memory jumped to between 0.9 and 1.3 GB in 4 runs of 12, which is within its bound. One profile names `askForHugePages`.
- Wiped builders logged that they went on without a batch whose pieces existed.
- After a full block, relays answered 503 to a third of the requests for evidence.
- If most relays lose their disks just as a builder's new key is granted, `roster submit` waits until that key runs, and blames the relays.

These were only read:

- A request that is abandoned leaves its seat in the exit queue.
- A queued leave is granted even if the builders that remain lack batches by then.
- `checkpoint --renew` on a fast clock may excuse a later loss, at a builder that gets it only after its first start.
