# The second design on real machines

**Problem.** The first version passed in the simulator and collapsed on real machines. So this time we went up in steps, and took each failure as a question.
[A table](runs-to-dc2b026.md#every-run-on-real-machines) lists the runs. The machines were virtual, of 8 cores; hashing 300 MB took from 0.76 to 2.2 s on them.

## One shard: refusals on a machine that was merely busy

250 relays on 7 machines kept every promise, but refused 0.16% where 0.1% is allowed, and 0.57% with a power loss and a partition. Nearly all were `prover_busy`, on the slowest machine.

Relays tick in two phases, so 18 of them fold at once on 8 cores, and a fold of 45 ms takes 120 on a machine that is only three quarters full. A relay took that for a
shortage, and shrank its fold. Fewer parts in the fold meant more bundles, and bundles are *extra* work: the cure fed the disease. Now a fold keeps eight parts however slow the
machine seems, and it is a shortage only when a fold takes twice its time. Simulated on 4 machines, refusals fell from 2.68% to 0.10%. On the same real ones they fell to 0.003%, and the run passed.

## Full size: a tail of 323 pairs in 48 million

`sharded.toml` on 1,024 cores met the p99, the bytes, the memory and the relays' CPU. But 323 pairs were late, the worst by a tick, and builders passed their 2 cores by up to 6%.
We split each item's wait at the moment that its *first* builder had it:

| ticks | p50 | p99 | p99.99 | worst |
| --- | --- | --- | --- | --- |
| from acknowledgement to the first builder | 0.90 | 1.80 | 2.97 | 4.56 |
| from the first builder to the last | 2.20 | 3.08 | 3.76 | 4.13 |

Nearly every late item had taken over 2.3 ticks to reach its own builder, so it had missed a tick at its relay. The relays' machines were 70 to 92% busy, and the slowest of them took 400 ms over single answers.
After that the item spread at the usual speed. **So the design has about one tick of slack, and a stalled machine uses it up.**

We tried to buy more, in the simulator on 128 machines of 6 cores, which gives about the same waits (p50 2.37, p99 3.70):

| | p99 | pairs over 4.5 ticks | a builder's cores |
| --- | --- | --- | --- |
| as it is | 3.70 | 0.015% | 1.40 |
| ask first the builder that has most of what is lacking | 3.69 | 0.015% | 1.40 |
| also announce what is live but not yet folded, at 3.5 ticks, and patch it from up to 4 covers | 3.70 | 0.019% | 1.46 |
| the same at 3 ticks | 3.70 | 0.019% | 1.48 |

None helped, and none was kept. Each builder already makes 35 patches a tick, which is a third of its CPU. Not tried: taking a bundle's parts back when the tick comes first, and more machines.

With a third killed there were 3 late pairs, and one submission that failed after 1 ms at a healthy relay. We could reproduce that by closing an idle connection just as the client wrote to it:
Go repeats such a request only if it was small enough to be written first. The client now does so itself.

## Full size under attack: slow builders fell behind

`sharded-hostile.toml` had just passed in the simulator, with a worst wait of 5.08 ticks. On the real machines **promise 3 broke widely**: 820,690 pairs late, and 240,953 never covered before the chain included them.
The relays were well. The builders on the slowest machines were not: a builder has one loop, it was busy 46% of the time on average, and on those machines it skipped ticks and its peers went silent.
The simulator charges a step from a table measured on honest traffic, so it could not see this.

A profile of the simulator's own process did. Three things walked every row or every source, and an attack multiplies both:

| | was | is |
| --- | --- | --- |
| a patch | looked at each of up to 3,900 rows, 35 times a tick | looks at the rows that were asked for |
| an announcement | looked up each row in a map, for each of 39 builders | compares pointers |
| a delivery from a builder | woke all 140 sources | wakes those that lack one of its rows |

In the first 16 s of that scenario the builders' steps fell from 0.88 of the relays' time to 0.56 (one profile each), and the gain should grow with the rows.
**That is a likely cause and a partial cure; it has not been back on real machines.** Hostile relays also dialled each builder 125 times a second, and each such dial costs a handshake before it is turned away.
And some honest relays passed the bound on set encoding to builders, which we have not traced.

**Wrong guess:** that the busiest relay or the block would be the next bottleneck. It is the builder's loop.

## The third design

[Exports](exports.md) went to 128 machines once, at f96db06, to check the simulator against real builders. **Both full-size runs failed.**

Healthy, the p99 fell from 4.00 to 2.63, where the simulator had said 2.5. Three pairs of 48 million were late, all from one relay on an overloaded machine to one builder on a machine that was 90% busy.
Refusals fell to 0.06%, within their bound. The busiest relay reached 137 MB as the load began, because it now holds items that it used to refuse.
A builder took 1.82 cores: 1.03 to fold, 0.28 to check, 0.08 in its loop and 0.43 for everything else. On slow machines the last was 0.6 and patches added up to 0.25, so 15 of 40 passed 2 cores.

Under attack 175,477 pairs were late or never covered, most of them at five builders. The simulated heat had passed with a p99 of 3.30. Those five had shed, as they should, and shedding had made them *busier*:
with no export to wait for, each Want made a builder work out what all 39 others wanted. So "behind means less" was false on the one path that no heat had taken for long, because no simulated builder was slow enough under attack.
That is cured, and so is the cost of patches, **but neither cure has been back on real machines.**

**Wrong guess:** that three times the CPU time was a pessimistic price. The mean loop took 0.21 core, where the simulator's own process spent 0.135, but the slowest machines' builders took 0.59.
A heat should slow a few builders much more than the rest.

## The fourth set

Thirteen runs of ca3703d, on the best 128 of 160 machines. A five-second probe of speed and stolen time chose them, because the last set's worst routes had all touched a machine that lost a quarter of its cores.
Under load these still lost 0.35 core each on average, and 1.5 at worst.

### Healthy: four misses by a hair, then three passes

All seven runs kept the five promises, and builders took 1.5 cores where they had taken 1.8. What failed was the mean relay's 0.13 core, of which the prover's price is 0.093.
We changed the machines and not the code, since a new commit would have begun the set again.

| | the mean relay's cores | without the prover | wait, p99 | most MB |
| --- | --- | --- | --- | --- |
| as they came: folders on a loop device | 0.1318, 0.1303 | 0.0397, 0.0378 | 3.22, 3.02 | 104 |
| on the machine's own disk, with huge pages for all memory | 0.1301, 0.1301 | 0.0364, 0.0366 | 2.76, 2.79 | 108 |
| and the binary in huge pages | **0.1291, 0.1293, 0.1289** | 0.0356, 0.0357, 0.0351 | 2.80, 2.85, 2.75 | 117 |

The second row changed two things at once. It hardly moved the total, because relays on [a crowded machine](rides.md#relays-on-a-full-machine) had been folding fewer peers, and now folded all four.
The rows follow one another in time, so drift in the machines is not ruled out. **This bound is met, but with nothing to spare:** earlier machines gave 0.117 to 0.132.

**Wrong guess:** that moving builders to the slowest machines would help, since those then hold fewer relays. Under load the machines were nearly alike, and by their own figures it would have saved 0.0002. We did not run it.

### A third killed: late when they come back

315 pairs of 42 million were late. The worst were accepted around 37 s, when 1,320 relays were started at once on the machines of those that had stayed. They came from busy relays on machines that were 92% busy and 14 to 18% stolen,
and took 2 s to reach their first builder. Those relays had accepted the items before they could know of the crowd. A start should cost less, or give way to nodes that are running. Neither is built.

### Under attack: the loop is not full, but it has no core

`sharded-hostile` had 121,155 late pairs, and `sharded-hostile-builders` 62,272. No pair went uncovered, as many had before, but both break promise 3. Both had just passed in the simulator, and the first also at a sixteenth of the size on real machines.

| the worst builder, or as said | healthy | hostile relays | the same, simulated at three times the CPU time |
| --- | --- | --- | --- |
| its cores, in its busiest 10 s | 1.74 | 3.35 | 2.74 |
| the mean builder's folds | 0.68 | 1.18 | 1.15 |
| the mean builder, apart from proofs and its loop | 0.46 | 0.77 | 0.44 |
| its loop's cores | 0.13 | 0.29 | 0.35 |
| the share of the time that its loop was in a step | 44% | **96%** | 37% |

The simulator had the work about right. But a real loop that needed under a third of a core was in a step nearly all the time, so it was mostly *waiting*: for a core, or on the collector. The records can't tell those apart.
A builder's machine has room for 2 cores of builder beside 21 relays, and under attack it was about 90% busy. There the loop is one thread among the builder's own folds, which are its largest cost and the least urgent.
Builders shed 36 times, and that did not stop the lateness.

In the profiles of all 40, exports' folds are a third of the CPU, the collector 7%, and handshakes 3%: builders hung up on 94,000 links, against 180 when healthy. Exports' folds took 0.77 core where healthy ones take 0.62, and the aggregate and patches 0.2 each.

With hostile builders the chain also stopped, from 24 s until the load had ended. Four honest proposals were thrown away for being drafted too long after their time, the one that we read by 1.09 s.
That limit is promise 1's, and it stays. But a proposer that is short of cores must then propose less, and a backlog asks it for more. We have not traced how much of the halt was that, and how much [hostile builders' turns](siege.md#what-is-left).

What to try next, in order: folds below the loop in priority, at builders only; fewer handshakes for those who will be turned away; a proposal sized by the time that the last one took; and a simulator that steals cores and runs a collector.

**Wrong guess:** that a loop which nobody can fill is a loop that keeps up. We bounded its work, and measured that in CPU time, which leaves out just this.

## How to turn huge pages on

This is the wording of docs/operations.md at e9d4227.

On a virtual machine that runs dozens of relays, huge pages save [about a hundredth](real-machines.md#the-fourth-set) of their CPU, for 13 MB more in each. As root:

```sh
echo always > /sys/kernel/mm/transparent_hugepage/enabled
mkdir -p /opt/tidewater && mount -t tmpfs -o huge=always,size=128m tmpfs /opt/tidewater
cp tidewater /opt/tidewater/   # and run that copy
```
