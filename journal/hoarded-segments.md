# Hoarded segments

**A proposer now takes few of the large old segments that few builders hold.** Under attack at full size, a simulated voter lacks 2 MB of a block, where it lacked 7 to 13. The gain in late pairs is not measured.

## The problem

In `sharded-hostile` on 160 real machines, a block's vetting took 1.3 s at the median builder, against 0.26 in `sharded-faults`. A proposer sent 45 copies of what was decided, at up to 52 MB/s.
Its exports share that line.

The simulator has no voters that fetch. So a scratch build printed what eight of the builders lacked of each proposal, by the class in which the proposer had put each segment.
**Nearly all of it was segments of 1.28 MB in old rows,** which the `squat` relays make. Each builder's reserve for old segments pays for a few of them, and each builder gets different ones.
The proposer bounded late segments only after a proposal had been unavailable. To send 39 voters 13 MB each takes 4 s of a line of 1 Gbit/s.

## The rule

Builders already announce every live cell to each other. Each now remembers who has announced what, while it holds or lacks the cell.
A cell is *hoarded* if its row is not fresh, at most a third of the builders hold it, and it has over 1,024 items or its origin has been refused credit.
A block has one largest segment of those, or 2,048 items for 39 voters and more for fewer.

The rule errs towards taking a segment, since an honest backlog must not expire for want of news:

- A large backlog takes many ticks to announce. So a cell is not hoarded until the proposer itself has come to announce it.
- A builder that has yet to describe the shard on its link counts as a holder.
- The threshold is a third and not a quorum, so hostile builders can't hold a delivered segment back by silence. By false announcements they can undo some of the gain.

## What it gains

Simulated, one run each, with the attack from 2 s. These are the MB that a voter lacked of each block under attack, as the mean of eight builders.

| | before | after |
| --- | --- | --- |
| full size, 160 machines, `--measured 1` | 13.1, 7.4 | 2.1, 1.9 |
| 1,000 relays in 4 shards, 24% hostile, ample machines | 8.9, 11.4, 8.6, 9.2 | 4.6, 8.0, 7.4, 6.9 |

The runs were stopped early, so they have no verdicts. In the smaller network most of what is still lacked is not hoarded: over a third hold it, or it is fresh, or the proposer has yet to announce it.
A voter could ask a holder for those in place of the proposer. That needs builders to serve a proposal's segments from their pools, and is not built.

## Tried, and wrong guesses

- **That voters fetch equivocators' segments.** Those came to a few KB a block.
- **Only origins that had been refused credit.** In the smaller network's first block that took 8.3 MB down to 7.0, at two builders. A squatter's first segment is carried before any is refused.
- **That short-lived items bring a block every 5 s.** That is the pace of [a streak](a-streak-of-turns.md): some builder always holds a hostile segment that two blocks have passed over. It is unchanged.
- **To sync equivocators' released segments at the next wake,** and not after each call ([the patch](results/released-at-a-wake.patch)). Those passes over the covers take 0.02 core of a real builder's loop.
  With the patch, `a-gateway-returns-among-hostile-builders` went from 0.09% `unconfirmed` to 1.15%, for a bound of 1%. We did not trace that, and left the patch out.

## What else the attack costs a builder

By eight real builders' profiles at b91f0f04, in cores over the 60 s of load. None of these is changed.

| merging orphans | proving patches | answering lists of orphans, on the loop | taking their answers, on the loop |
| --- | --- | --- | --- |
| 0.11 | 0.12 | 0.03 | 0.03 |

In the full-size simulation before the rule, two builders' strays rose from about 150 to 541 and 750 in the attack's twelfth second, as their orphans grew from 2 MB to 10. Neither shed work. That is not traced.
