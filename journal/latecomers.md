# A proof that misses the cut, and the export's folds

**The problem.** [On real machines](where-the-time-goes.md), two thirds of the slow pairs at starved relays had missed their builder's cut, which turned 290 ms into a tick. And the mean pair spent 108 ms in its export's folds, where we had counted 11.

**The method.** A *heat* is `sharded-10s.toml` at a quarter or a half of its size, with 100 feeds for each builder, 8 to 10 s of load and no block, in the simulator. Waits are in ticks, with nothing apart, and each figure is of one run.
The simulator's hosts steal evenly, and real ones in bursts. So [a patch](results/latecomers-heats.patch) takes 0.6 of the relays' stolen time, and adds stalls of 130 ms on average to a share of their folds that grows with its square.
About 1% of the items then miss the cut, and 1.5% did on real machines. The patch also gives a builder's threads the little friction that real ones showed.

## The folds are bound by work

The 11 ms were a wrong guess. An export has 82 feeds' inputs, which are 410 ms of CPU, and their checks are 100 more. So 8 cores are busy for as long as the proofs take to land, and for some time after.
[A model](results/export-tree-model.go.txt) of one builder tried 12,000 drawn rules for the width of parts, the root, and the length and the shape of the slots' window.

| the mean item's wait, from its slot until the export, ms | an idle host | threads that get in each other's way | 45% stolen |
| --- | --- | --- | --- |
| parts of 4 to 6, a root of up to 8, slots over 180 ms | 133 | 152 | 195 |
| the same, with slots over 130 ms | 122 | 152 | 200 |
| the best rule for that host | 110 | 137 | 175 |

So no tree gains over 23 ms, and half of that is the window. What is kept is a root of 4 at most, and parts of 2 once the last slot has passed.
Narrower parts throughout cost 0.06 core more and gained nothing. Only fewer inputs would gain much, and promise 4 forces one for each feed.

| each by itself | the mean wait at the builder, ms | p99 |
| --- | --- | --- |
| a quarter, simulated: before | 155 | 2.17 |
| the smaller root | 147 | 2.12 |
| and slots over 140 ms | 140 | 2.22 |
| 264 relays and 3 builders on 11 real machines: before | 126 | 1.65 |
| the smaller root | 123 | 1.63 |
| and slots over 140 ms | 116 | 1.62 |

Once relays' folds were shorter, we tried the window again at half size. Slots over 180, 140 and 110 ms gave p99s of 2.02, 2.05 and 2.05, and mean waits at the builder of 156, 148 and 149 ms. It stays at 180.

## A second chance

| idea | why not |
| --- | --- |
| A second export, on promise 4's spare proof | The spare comes back only when a link skips a tick. To skip costs that link's share of 100 feeds a tick, and saves one feed half of a tick. |
| A second builder for each slow relay | A builder has 28 spare places, and they are for the feeds of builders that fail. |
| The mesh | A peer's own closing, fold and link take nearly as long as the tick that is lost. |
| A later cut | Every builder has some late feed, so every export waits. See the table. |

**What we built.** A link's one proof need not leave at the usual time. While a feed is missing, its builder holds back one copy of the export, for a near builder whose own cut comes about half a tick later.
That copy gets the latecomers too, and the other builder forwards them. Its own pairs wait up to 170 ms more, but it is one builder of 39, and its way is short.

| heats | items that miss the cut | the mean wait at the builder, ms | p99 | over 2 ticks |
| --- | --- | --- | --- | --- |
| a quarter, with slots over 140 ms: the cut waits 0.03 tick for any feed | 1.5% | 128 | 2.27 | 1.72% |
| 0.1, as it does | 1.2% | 140 | 2.22 | 1.58% |
| 0.2 | 0.6% | 166 | 2.20 | 1.59% |
| 0.3 | 0.3% | 189 | 2.12 | 1.44% |
| a half: no copy is held | 0.9% | 150 | 2.25 | 1.55% |
| one is held until 0.35 to 0.6 tick after the last slot | 0.9% | 149 | 2.12 | 1.32% |
| **until 0.25 to 0.45** | 0.9% | 148 | **2.11** | **1.28%** |
| that, and the cut waits 0.03 tick, and a third as long for busy feeds | 1.5% | 136 | 2.14 | 1.38% |
| until 0.3 to 0.5, and the cut waits 0.06; 0.15 | 1.0%; 0.7% | 144; 162 | 2.12; 2.13 | 1.31%; 1.33% |

At full size, with one builder that loses 60%, forwarding and [leaving that builder](leaving-a-slow-builder.md) together take the p99 from 2.50 to 2.29.

So forwarding gains what a cut of 0.3 tick would, without that cut's 50 ms in the mean. It costs 0.02 core. None of its times is delicate.
A second held copy, at 0.65 tick, was not built: by our count its own pairs would lose what its latecomers gain.

| abuse | bound |
| --- | --- |
| A feed offers, and never proves | One copy in each tick is held, for half a tick after the last slot at most. |
| A builder claims to be near, and forwards nothing | The latecomers go in the next export, as they did before. |
| Builders hand on whatever they like | An export takes 4 inputs and 32 KiB of it, in room of its own, and no segment that has been in an export. They can crowd out only other latecomers. |
