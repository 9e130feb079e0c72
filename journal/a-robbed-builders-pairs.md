# A robbed builder's own pairs

**The problem.** A builder whose host took 40 to 50% of its time [read exports late](full-size-passes.md#what-stands-in-the-way), its peers then withheld some, and 15,000 to 145,000 pairs were late in healthy runs.

**The cause is not its cores.** In the simulator a builder that loses 85% of its time has no late pair of its own. On real machines the time went "on the wire", four times as much around blocks as between them, and runs with 1 s blocks had one late pair at most.
Those guests pass their traffic through a process, so we take a robbed host to be a thin line, on which a deal of 130 MB in 2 s competes with exports.

**The heat** has half the size, simulated, for 13 s. One builder's line falls to 150 Mbit/s, another is paused twice for 1.5 s, and a third loses 75%. Ages count from a segment's closing. Each figure is of one run.

| the builder on the line | its pairs over 4 ticks | over 5.5, or never |
| --- | --- | --- |
| before (for 14 s) | 24,004 | 34,897 |
| it gives up its feeds at once, and silent builders are sent exports | 2,831 | 2,115 |
| and it asks for every export while it has feeds to give up | 3,184 | 40 |
| **as it is:** that, but a full line is no longer taken for a want of cores | 5,643 | 5,451 |
| [and it asks for every export for 8 ticks after,](results/exports-while-draining.patch) which is not kept | 5,952 | 3,756 |

The first column leaves out pairs that were never covered. The third row broke `an-overload-on-thin-lines`, where a builder then said that it was not ready. The last two also have other changes of the same day.
So late pairs are a sixth of what they were, and **not gone**: the queue still reaches 1.5 s, and takes 2.5 s to drain. The paused builder's pairs over 2 ticks fell from 23,780 to 18,188, and it has 9 over 5.5, for 6.

- **Feeds go at once.** Before, the first step came 2 s after the queue began and the first halving after 4.5 s, since each step waited for beats that were in the same queue. Overdue beats now count, and all the halvings are one step.
- **Exports go last.** A pause of up to 3 ticks, on top of a queue of 2, is a late pair. It saves only proofs, and feeds are three times as many. This holds only where feeds are most of a builder's links: without that limit `a-builder-too-thin-for-the-exports` failed.
- **A silent builder is sent its exports,** and finds them when it wakes. That needs no fold, and is a tick sooner than [making them up](results/exports-for-the-unheard.patch). To do so always made `builders-on-thin-uplinks` worse (83 late pairs for 31), so it takes a prompt quorum, or a stall of the sender's.
- **A robbed builder dealt over half of the interval,** and not a fifth. That showed no gain, and [was taken out](a-place-in-the-fan-in.md#the-gentle-deal).

## On real machines: no result

The question was what the gentle deal and the rest gain on a robbed host. We played 320 relays, 5 builders and 15,000 items a second on 13 machines, three times before the change and once with it.
Four of the five builders' hosts stole 25 to 73%. In three runs a builder was not ready at the start, having had only 15 s, and the other was cut short by our time limit. So no two can be compared. On such a host a builder once took 40 s to begin its log.

## Cumulative exports

[The trial](results/cumulative-exports.patch) folds each export into the last, sends a peer the bodies that it has not been sent, and keeps no aggregate unless covers pile up. It is for the simulator only, and charges the best case for the old rows: 40 bytes each, outside the budget of set encoding.

| half size, simulated, one run each; the trial has an earlier form of the changes above | as it is | cumulative |
| --- | --- | --- |
| healthy: p99; the mean builder's cores | 1.83; 1.92 | 1.85; **1.73** |
| the heat above: pairs over 5.5 ticks or never, on the line; at the paused builder | 5,451; 9 | 4,467; 16 |
| [hostile builders](a-second-way.md): pairs over 3.5 ticks; the worst | 200; 4.44 | 98; 4.75 |

They save 0.2 core, as was foreseen, and cure neither tail: a later export makes up for a skipped one only once the skipped bodies have crossed the same line.
They would cost a view of each peer's set, a decoder for it, and a way to recover when that view is lost. **So they are not kept.** Proposals were not measured with them.
