# A halt among hostile builders

**The problem.** On 160 real machines at 8bbc3ab4, `sharded-hostile-builders` had no new batch from 19.5 s to 71.9 s. About 24,500 items of honest relays expired, of which 12,133 were `replicated`. Their lives were 45 to 90 s.
Twelve of the 40 builders were hostile and seven were on short machines, so the run is void.

**The cause is known in outline, and not cured.** Three hostile builders had the first turns of one height, and took 33 s. The first honest proposer then lost its turn, since its block had grown too large for its timeout.
All of this is from one run's trace and metrics, and from reading. Nothing was played again.

## The rounds

The order of turns follows from the height alone. `chain.Turns` gives height 15 to builders **37, 29, 13,** 20, 16, **9,** 12 and 11, of which the bold ones are hostile. All four withhold, drip and falsify their answers.
The same function gives the makers of heights 2 to 14 as the builders' metrics do.

[The report](../docs/results/sharded-hostile-builders-fast-7.json) keeps no log line of a failed round. The trace has only sums and quantiles for a height, and ends soon after the load, at about 64 s. So the rounds below are pieced together.

| round | proposer | from, to | what the trace shows | what is a guess |
| --- | --- | --- | --- | --- |
| 0 | 37, `random` | 22 to 24.5 s | A block was ready at 21.96 s. | It failed since its proposer equivocated. |
| 1 | 29, `equivocate` | 24.5 to about 32 s | One builder proposed from 24.5 to 26.5 s. Half of the builders then began a check, and a fifth were in one 3 s later. | They waited for segments. |
| 2 | 13, `propose` | about 32 to 55 s | Some builders began their last check at 33.5 s, and 24 ended theirs at 51.7 s or later. From 30 to 60 s builders were in a check for half of their time, and at least three for over 22 s in all. | The block was builder 13's, and its segments were kept back. Why the checks ended when they did is not known. |
| 3 | 20, honest, on a short machine | from 55 s | Its proposal was ready at 59.5 s. Fewer than 24 builders began to check it, the last at 60.2 s, and a quorum is 27. | The longest proposal, of 4,775 ms, was this one. The other voters' timeout of 4.8 s had run out. |
| 4 and later | 16, 9, 12, 11 | to 71.9 s | Not traced. The block was dated 70.5 s, and decided 1.4 s later. | One or two more rounds failed. |

At height 16 honest builder 24 logged `no batch to propose`, for a timeout. A first round allows 1.8 s, and over 400,000 items were waiting. The run ended with 433,794 still pending.

## Why a round could last 20 s

This is arithmetic on [the budget](a-budget-for-turns.md). With 40 builders and blocks 4 s apart, the first timeout is 1.8 s, the least round is 3.4 s, and the slack is 47 s. The budget is tight, so after a round that was too short it [stretches the next](bugs/bug-1242-slow-rounds-spend-the-budget.md).
A stretched check may wait for 31.6 s. With steps of growth alone, the check of round 2 would have had 7.6 s. A voter can't tell a slow network from a proposer that keeps its segments back, so the hostile proposer gets the stretch.

The wait for a proposal is stretched only if an earlier proposal was late. The hostile ones probably came in time, which left the honest proposer the 4.8 s of three steps.
The backlog had meanwhile grown to 720,000 items. Honest builders spent 3 to 4 s in choosing segments during the halt, which seems to be all builder 20's. Its machine lost 17% of its time to the host.

## Did the extra inputs for owed rows lengthen it?

Commit 80037258 lets a proposal fold [half as many inputs again](bequests-in-turns.md#items-included-late) for rows that the last block owed. **It did not cause the halt, and very probably did not lengthen it.**

- It changes no timeout and no check, which is where the first 33 s went.
- It acts only once the usual inputs are spent, and only for rows from before about 16 s. Those were 39 s old at builder 20's turn, so that builder's own aggregate should have had them.
- At most it adds half of a fold of 350 ms, and some time to share out the inputs. That could matter only to a proposal that just misses its timeout, which builder 20's may have done. The trace does not count a proposal's inputs, so this is not excluded.
- Earlier runs halted at the same moment without it: for [38 s](results/sharded-hostile-builders-fast-4.json), with crashes, and for about [16](results/sharded-hostile-builders-fast-5.json) and [17 s](results/sharded-hostile-builders-fast-6.json), by their counts of pending items. Which height they were at is not recorded.

## What it is

**It is a halt, and no loss.** [The guarantee](../docs/guarantees.md#the-longest-halt) is 110 s, and this took 52 s. The audit found no false answer, and no item that missed two honest blocks. The items that expired had shorter lives than the default.
The audit allows only 24 s between blocks here, and the scenario allows no expiry, so the run fails both.

**No listed bug covers the whole of it.** In [bug 1310](bugs/bug-1310-a-stall-takes-the-stretched-round.md) a hostile proposer also takes the stretched round, but on a network that is slow in every round.
[Bug 28](bugs/bug-28-a-backlog-after-a-halt.md) has the backlog, and [bug 73](bugs/bug-73-builders-behind-under-attack.md) the short machines.
None says that an honest proposer can lose its turn to the size of a backlog. The guarantee's arithmetic takes the first honest turn to succeed, so **this run does not show that 110 s holds at the rating** behind a longer row of hostile turns.

## Left to try

- Keep the builders' lines `a round decided no block` in the report, and trace until the last batch. That would settle every guess above.
- Let a proposer choose from no more than a block's worth of the backlog, or let the wait for a proposal grow with the time since the last block.
- Cap one round's share of the slack. Bug 1310 says what that costs.
