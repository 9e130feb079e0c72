# Recovery at full size

## The question

At f4aad09f the chain does not come back after 15 of 40 builders are down for 55 s at the rated load ([bug 2120](bugs/bug-2120-the-chain-never-resumes.md)).
The cost that starved the builders' loops follows the number of waiting segments, and so the number of relays. A tenth of the size does not collapse, and the simulator's votes ask no voter's loop.

**With bounded steps and blocks that fit their rounds, does `builders-away` keep the bounds on recovery with 4,000 relays and 40 builders? If not, where do the returning builders and the large blocks spend their time?**

It takes 160 machines of 8 cores, since the relays and their clients need about 450 cores, and each builder a machine. The first run has the load of 110 s, which is cheaper and has earlier runs to stand beside.

## The second question

[The first run](results/builders-away-110s-a9c0ef8f.json), at a9c0ef8f and with no control, kept the bounds with a backlog that refusals had cut to 670,000 items. All were ready after 8.7 s, a new batch was final after 8.6 s, and the backlog after 10.4 s. It cost 138 core-hours.

**Does that hold with the scenario's whole load of 175 s, beside f4aad09f on the same machines? Does it hold after a cut in halves, with the largest backlog that relays accept, and after a halt that is longer than any life? Do builders then stay under 2 GB?**

## The answer

[The manual](../docs/performance.md#recovery-at-full-size) has the table. The chain came back in each run of 5a5e1c3a, and nothing expired that had 45 s to live. On the same machines f4aad09f made no batch again. The four runs cost 484 core-hours.

| run | its large blocks: items, and when each was final after the fault's end | items a second, from the first's date |
| --- | --- | --- |
| builders-away | 71,687 at 8.7 s; 393,382 at 12.9; 166,301 at 14.0 | 103,000 |
| halves | 397,519 at 5.4 s; 239,995 at 7.8 | 142,000 |
| largest-backlog, the first halt | 397,237 at 12.1 s; 397,110 at 20.9; 396,398 at 29.6 | 54,000 |
| the second | 321,437 at 13.6 s; 291,349 at 16.1 | 64,000 |

What is still wrong:

- **Returns.** In builders-away 14 builders of 15 were ready within 7 s, and one, whose host took 55% of its time, after 46 s. With the largest backlog 3 of 15 took over 10 s after the first halt, and 4 after the second. Builders on robbed machines also lapse for about 20 s after a recovery.
- **Lost rounds.** With 10 s blocks, each of the first three large blocks lost its round 0, which is why that backlog drained at half the rate. The first proposer was catching up. The second was on a robbed machine, and ran out of its 5 s. The third took 5.3 s over 379,000 items, of which 3.1 s were its fold, so its measured costs had sized the block too large.
- **Steps.** A builder's longest was usually 39 ms in builders-away and 118 ms in largest-backlog, and 486 ms at worst, on a robbed machine. The aim is 50.
- **Two blocks.** 140,066 items of builders-away missed them, since its first block was small and the backlog took three. That is bug 28.
- **`unconfirmed`** passed its bound in every run, mostly at relays that reached no quorum. That is bug 700.
- **Memory** reached 1.97 GB with the largest backlog, so there is no room under 2 GB.

Not played: `all-restart`, `sharded-hostile-builders`, `large` and a healthy run. The fixes of bugs 2310, 2320, 2321 and 2241 to 2244 came after these runs, and change proposals and deals.

## What the fixes cost a healthy network

`final-local.toml` on one quiet machine of 32 cores, on real processes, three runs of each commit in turn. Every run passed.

| | f4aad09f | b6b518f8 |
| --- | --- | --- |
| `final`, median, in ms | 1,428; 1,409; 1,400 | 1,441; 1,392; 1,429 |
| `final`, p99 | 1,829; 1,871; 1,819 | 1,869; 1,806; 1,880 |
| the wait's p99, in ticks | 1.48; 1.46; 1.46 | 1.47; 1.46; 1.46 |
| CPU seconds | 834; 797; 783 | 839; 787; 787 |

The ranges overlap, so these runs show no cost.
