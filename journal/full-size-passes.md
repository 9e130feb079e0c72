# Full size, after the tails were cut

## The questions

[The trace](where-the-time-goes.md) found two tails: relays' folds that wait for a core, and a block's cost at the builders. Each has had its cure on one machine, or on eleven.
Neither has 40 builders, blocks of 200,000 items, or enough machines for some to be badly robbed. So these go to 160 machines of 8 cores, as they come:

1. Does `sharded-10s.toml` keep the five promises with nothing apart, and a p99 of 2 ticks? If not, which hop is left?
2. With 1 s blocks, how long is each stage of the time to `final`, and does any item miss its two blocks? What do dead relays and builders add?
3. What does the code from before the cures give on the same machines?
4. What does the quiet mesh give at this size, and what does one mesh with eight peers give (`quarter.toml`, on 80 machines)?

## The runs

**No run passes, and every run is void.** [docs/performance.md](figures-at-77616a83.md#full-size-on-real-machines) has the last figures. Here is each run in order, with nothing apart. Each ran once, on real processes.

| set: stolen from the mean machine; machines over 40% | run | what was new | judged p99 | p99 | late pairs | late answers | first refusals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before: 7.6%; 2 | 10 s, 7162a09 | | 2.31 | 2.77 | 1,756 | 46 | 0.3% |
| A: 8%; 2 | 10 s, 16e1fe87 with [a patch](results/short-folds-as-first-played.patch) | a block sent once, prompt refusal, short folds, fewer wakes, latecomers, news | 2.10 | 2.80 | 91,115 | 82 | 1.2% |
| | 1 s, the same | | 2.30 | 2.49 | 1 | 2 | 0.6% |
| B: 7%; 3 | 10 s, bd8b712 | feeds leave a robbed builder; blocks keep their interval | 1.96 | 2.28 | 24 | 30 | 1.9% |
| C: 8%; 1 | 10 s, 3ebabb9 | no fifth input; rations by late wakes | 1.98 | 2.37 | 15,146 | 267 | 2.0% |
| | 1 s, the same | | 1.89 | 2.11 | 0 | 549 | 1.2% |
| D: 13%; 11 to 13 | 10 s, d11e798 | | 3.02 | **4.72** | **145,169** | **4,234** | 5.8% |
| | 10 s, 190fcbe: **the control** | none of the cures | 2.90 | 3.91 | 13,719 | 1,009 | 2.5% |
| | 1 s with the quiet mesh, d11e798 | | 2.16 | 2.42 | 0 | 5 | 3.3% |

**On the one set that had a control, the cures had the worse tail.** Their median was better (1.25 ticks for 1.35), and so was their share of pairs over two ticks (6.5% for 12%).
Their run had two builders that lost over half of their time, and the control had one. But it also refused over twice as many items, and each refusal became an upload out of a robbed machine. One run each can't separate those causes.
The cures were not measured one at a time at this size. Their own pages have what each gained on eleven machines, or in the simulator.
The reports of sets A and before are [10 s](results/sharded-10s-2.json) and [1 s](results/sharded-1s-2.json), and [10 s](results/sharded-10s-1.json) and [1 s](results/sharded-1s-1.json).

## Where the time goes now

This is set C with 10 s blocks; [every table](results/full-size-passes-10s.txt) is kept. Times are means, in ms, beside [the least](where-the-time-goes.md#the-least-time-for-each-phase).

| phase | least | before | now |
| --- | --- | --- | --- |
| for the closing, and a late one | 250 | 251 | 252 |
| the relay's fold | 11 | 61 | 37 |
| for other feeds' proofs, and the cut | 52 | 55 | 39 |
| the export's folds | [about 80](latecomers.md#the-folds-are-bound-by-work) | 108 | 107 |
| the lab's delays | 110 | 107 | 106 |
| all else: uploads, syncs, wires, checks and copies | 39 | 78 | 79 |
| **the wait: mean; p99** | **540; 840** | **660; 1,384** | **620; 1,184** |

Half of the builders had an item after 614 ms at the median, nine tenths after 633, and the last after 745. At p99 those are 1,107, 1,134 and 3,113: the tail is the last builder.
A machine of relays was 45% in nodes, 18% in the kernel and 28% idle at the median, and a builder's 29%, 13% and 48%. The machines at which most slow pairs lost their time were all robbed ones.

## What stands in the way

1. **Wallets that share a robbed machine.** The lab runs a relay's wallets on that relay's machine. A starved relay refuses, and the wallet then uploads 131 KB to another relay, on a new connection through its own starved machine. That took up to 4 s.
   In sets B and C, every late answer that the audit listed was such a second try, at a relay that was not short. The slowest answers were all heard at a few robbed machines. With 1 s blocks that alone broke a promise.
   No relay can answer an upload that it has not received. We changed neither the lab's wallets nor the audit. Making each second try on the machine of the relay that gets it, as first tries are made, would measure the relays alone; that needs an independent review.
2. **A robbed builder's own pairs,** which are 2.5% of all. Its feeds now leave, but it still reads exports late, and its peers then withhold some. [Exports for a builder that is not heard](results/exports-for-the-unheard.patch) are never made up. This made the 91,115 late pairs of set A, and probably those of C and D.
3. **The mesh's bytes on a robbed machine.** With the quiet mesh, the worst set had no late pair and five late answers. Blocks were 1 s apart in that run, which also had few late pairs on the other sets.

## With a third of the relays and four builders dead

`sharded-1s-faults.toml` ran on set B. The chain's stages stayed quick, but items waited up to 26 s for a relay to take them: [bug 1640](bugs/bug-1640-a-short-burst-feeds-an-overload.md), since mended in the simulator.
A wallet of the lab knows three relays, so one in 27 has none alive. That is 1.3% of all items, and no p99 can leave those out. Two `unconfirmed` items expired at relays that stayed up; we did not trace them.

## Wrong guesses

- **That a rule which is safe with 7 builders is safe with 40.** The first rule for a streak of turns made a block every 5.2 s in set A. Some builder always thought that a block had passed an item over.
- **That robbed relays went on with the mesh's work.** They were already shedding it. Their machines' "90% busy" counted the stolen half.
- **That late answers were the relays'.** The table of machines is by the wallet's machine, which showed it.
