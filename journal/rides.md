# Rides, recaps, and what a flood costs a builder

**Problem.** On [real machines](real-machines.md#the-third-design) a healthy builder took 1.82 cores, and 15 of 40 passed their 2. The profiles put 0.93 of that in the export's folds: one input for each feed with a new segment, 85 a tick.
That is the prover's price, so only fewer inputs could lower it. Under attack five builders collapsed, and the cause that we had found, wants that were worked out again and again, turned out not to be the only one.

*Simulated* means a heat at full size on 128 machines, with a builder's steps charged at three times their CPU time. Each figure is of one run. The same heat's loop differs by a third from one host to another, so only large changes in it mean anything.

## Fewer inputs

| option | inputs saved, by our estimate | cost | |
| --- | --- | --- | --- |
| export the luckiest feeds at every other tick | 25% | half a tick in the tail | not built |
| whichever builder an early relay's peer feeds exports it | 40% | Two more strangers are in the first path, and its own builder finds out a tick late. | not built |
| all builders export at once, just after the late feeds | 35% | Backfill gets one chance a tick, and each builder 39 exports in a burst. | not built |
| each relay proves its column apart | none, but it makes the first option simple | 0.012 core at every relay, which has 0.004 to spare | not built |
| **a builder's feeds are neighbours, and one's proof serves for two** | 30% | 0.2 tick for all | built |

A builder's feeds in a shard are now a run of the first ring, so each takes the next one's proofs, half a tick later. Those that tick 0.45 to 0.95 tick before the export are *carriers*.
The others' segments *ride*: they wait, and when the carrier's proof opens down to them it is the input for both. If it doesn't, the builder still has the rider's own proof. So a hostile carrier costs one input, and no time.

| simulated, healthy | a builder's folds, in cores | p50 / p99 |
| --- | --- | --- |
| each feed an input | 0.94 | 1.54 / 2.49 |
| with rides | **0.62** | 1.72 / 2.69 |

We took the 0.2 tick, since the bound on cores was the one that failed. One mesh keeps its own ring of feeds: it has no exports, and there feeds that lie far apart hear of more.

## Covers that pile up

A builder keeps a proof for as long as some live cell is under no other. Under attack about 60 relays a tick show a segment only to their own builder, so nearly every export has one, and is needed as an input of the aggregate.
That is 39 inputs a tick, and a fold had room for 60 on a quick machine and 25 on a slow one. We had seen the covers grow from 500 to 800, and had not asked what happened at the limit of 24 for each peer:
**the builder threw away honest exports.** Then it asked for them, and threw away the patches. We take that to be how the slow builders collapsed; the real run has no count of covers to prove it.

- The limit is now 48, which is over two blocks' worth, and a block releases covers whether or not the builder's folds keep up.
- Every 6 ticks a builder asks each other for what its old exports alone still have. The patch is a *recap*, and takes the place of them all. It needed no new message, and all 39 askers share it.
- The aggregate takes a quarter of the shards at each tick, where it took all at every fourth.

**Wrong guess:** that recaps would cure `sharded-hostile`. Its lone cells are not small. They are floods of 80 KB a segment, which are not worth sending twice.

## Folding later, and checkpointing less

Two more cuts came afterwards, in 1e32b18. Neither was raced by itself.

- **A row is folded at 4 ticks old, where it was 2.5.** One feed's proof takes the place of all the exports only if it has the whole row. On busy machines the mesh is slower, and each export that brought what it lacks is one more input.
- **A log of 32 items or fewer is checkpointed every 12 ticks, where it was 6.** A checkpoint is a fold and several syncs, and most relays have that little. So short a log is proven again in one fold, so a restart costs little more.

## The flood

So we counted what one builder carried in that scenario: 50 full segments a tick, which is 4 MB beside the honest 3. Relays deferred nearly all of them. But a relay shares its allowance for catching up among all the origins that wait in its shard,
and a builder sees only its own two flooders wait. It gave each the whole allowance, and then 39 other builders asked for what it had carried.

An origin may now run 6 full segments ahead at a builder, and after that has a builder's part of a relay's allowance. Nothing is asked for of an origin that is waiting, since it would be thrown away.
Young floods fell from 37 segments a tick to 12. **Old rows are not cured.** Squatters still put 360 MB into the reserve that is kept for a healed partition, and we can't tell that from one. It now only keeps the patches at their limit.

## A proposal that was dated too soon

One heat broke promise 1: a batch was sealed 3 ticks after its time. The proposer checked its age before drafting, and after a failed round the others allow more.
With the check mended, no block became final for a while, and 137,000 items expired. The time was chosen before the segments were, and choosing 70,000 took half a second that nobody had counted. It is now chosen after.

## Relays on a full machine

The late pairs of both real runs had taken over 2 s to reach their *first* builder, from a relay with 20 or more items a second on a machine that was 93% busy.
Every relay there could still fit in its four peers, so none gave way, and the one with most items missed its ticks. Now all fold fewer peers once folds take 2.5 times their price.

| simulated: relays on 3 cores, one of them busy | refusals, before / after | worst wait from the acknowledgement |
| --- | --- | --- |
| 25 | 0 / 0 | 4.00 / 3.97 |
| 28 | 260 / 187 | 5.54 / 5.00 |
| 30 | 454 / 364 | 5.07 / 5.57 |
| 33 | 1,012 / 912 | 6.36 / 6.39 |

That is a tenth to a quarter fewer refusals, and no clear change in the wait. A full machine needs room, and no protocol gives it that.
We also thought of starting a fold as soon as an overrunning one ends. But the skipped tick is what sheds the load.
