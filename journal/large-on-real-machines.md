# 100,000 items a second on real machines

## The questions

The simulator has no votes, and prices disks and lines by guesses. One machine of 32 cores can't pay for the `rated` prover at this load.

1. Does a gateway of 8 cores take 900 single items a second beside its bundles, through a real disk and line? A quarter of `large.toml` on 40 machines has such gateways.
2. Does a builder of 8 cores keep six ticks at 100,000 items a second, while it votes on and deals blocks of a million items? The same 40 machines can show it, if nearly all items come in bundles.
3. Does `gateway.toml` pass on a quiet machine of 32 cores, and what does a gateway do when it is offered more than it can take?
4. Do the five promises hold with 40 builders at the full rate?

## The answer

No, at the full rate. The highest rate that kept all five promises was 25,000 items a second, on 1,000 relays where the target has 4,000, and that run was void.
`gateway.toml` [passes on 32 cores](gateways.md#on-32-real-cores).

## A quarter, and what the lab cost

The first quarter ran on 39 machines, and [failed](results/large-quarter-1.json) with a p99 of 15.6 ticks and 15% refused. The lab's clients signed and folded every bundle, took 1.2 cores of each machine, and fell 18 s behind. They now forge the same bytes.

Two runs for question 2 had 10 builders and about 90% of the items in bundles. Both lost their clients' records, because clients hung on asking stopped relays for stories, so **neither has a verdict.**
The builders' records show blocks of 1.0 to 1.07 million items, or about 96,000 a second, on 2 to 3 cores. Late pairs coincided with the lab's opening each batch on every machine. Now only the proposer's machine opens a large one.

## 1,000 relays and 40 builders

These are `large.toml` with `relays = 1000` and `most_singles_per_s = 900`, on 135 machines of 8 cores with `--overcommit`. The lower rates change `items_per_s`, and `min_accepted` in proportion. The rating stays 100,000.
Each is one run of 60 s at 2cf83c1, in the order played. [Performance](figures-at-77616a83.md#100000-items-a-second) links the reports.

| offered a second | 100,000 | 50,000 | 25,000 |
| --- | --- | --- | --- |
| promises broken | 3 and 5 | 5 | none |
| accepted, of those sent | 86% | 87% | 98% |
| wait, p50 and p99, ticks | 1.62; 4.62 | 1.28; 2.42 | 1.28; 2.42 |
| `logged`, p99, ms | 748 | 292 | 307 |
| `unconfirmed` | 35% | 0.014% | 0.011% |
| a builder's cores, mean and worst | 3.07; 4.79 | 1.80; 2.29 | 1.53; 1.95 |
| short machines; pairs apart | 52; 13% | 60; 27% | 83; 40% |
| late pairs among those apart | 188,294 | 2,705 | 0 |

More machines were short at the lower rates, so the load is not what made most of them short.

**What breaks, in order:**

1. **Gateways' provers.** Even at 25,000, 1.7% were refused, nearly all as `prover_busy` at the busiest relays. So the answer to question 1 is no: 900 single items a second leave 8 such cores too little for bundles.
2. **The busiest gateway's answers.** At 50,000, it left 57,000 items unanswered and refused 81,000 as `upload_too_slow`. That is a collapse, where a refusal is wanted: [bug 432](bugs/bug-432-a-starved-gateway-does-not-answer.md).
   Its host stole 3.4 of its 8 cores, so the audit set those apart. Whether the relay or the lab's clients on the same cores gave way is not known. Elsewhere 27 answers took over 2 s.
3. **The launch.** At 100,000, builder 2's host stole half of its time, and the lab started it about 22 s late. It accounts for the 1.2 million pairs that were never covered.
   A launch waits for every builder, so the first batch came after 30 s, had about 2 million items, and was not final until that builder had it too, 40 s later ([bug 433](bugs/bug-433-a-huge-first-batch-is-listed-late.md)). Meanwhile pools filled, and 751 items expired.
   So this run doesn't tell how a chain that starts in time does. It was not repeated.

## In the simulator

`large.toml` at full size first missed only the bound on refusals, with [0.20%](results/simulated-large-1.json). After [further changes](gateways.md#at-100000-items-a-second), its first 30 s [passed](results/simulated-large-heat-1.json). Both reports name commits that were rebased afterwards.
**The whole run at 4a24e9b then failed, with 1.8% refused,** though it kept the promises and every other bound. That is [bug 431](bugs/bug-431-the-busiest-shard-is-full.md).

`large-faults.toml` failed at one gateway, which restarted and sent seconds of its log at once. Builders took that for a flood, and some never caught up with it.
A recovered log now goes out in segments that others can pay for. That mended a copy with 800 relays, and the full size was not run again. It would still refuse too much: [bug 430](bugs/bug-430-a-restarted-gateway-lacks-credit.md).

Two attempts failed. At first a relay ignored all its own old segments, so small relays forgot their usual demand, and refused 4% on their return. Now it ignores only large ones.
And the larger loans let relays that all returned to an overload borrow past 125% of the rating. Halving the loans was dropped. A builder now lends little until it has seen demand without an overload.

## The second sitting

The first run at 100,000 was spoiled by its late launch, and the run at 50,000 broke promise 5 only by slow uploads, which have been mended in part.
So, with a longer lead: do the five promises hold at either rate, when the chain starts in time?

**Four of the five do, at both rates.** Each is one run of 60 s at c02a72b, with no control, since the two took all of the 130 core-hours set aside for them. Both had too many short machines to pass.

| offered a second | 100,000 | 50,000 |
| --- | --- | --- |
| machines; of those, short | 135; 71 | 110; 51 |
| items answered after over 2 s, outside short machines; never, anywhere | 366; 0 | 4; 0 |
| accepted, of those sent; expired | 90%; 0 | 96%; 0 |
| wait, p50 and p99, ticks | 1.61; 3.41 | 1.40; 2.94 |
| `unconfirmed` | 0.64% | 0.38% |
| a builder's cores, mean and worst | 2.44; 3.23 | 1.85; 2.60 |

- **The chain keeps up.** A batch of about a million items came every 11 s, was decided 2.2 to 2.9 s after its sealing, and was final about 5.5 s later. No relay said `pool_full`.
- **Gateways are at their roofline.** At 900 single items a second the prover needs 6.2 cores, the rest of the relay 0.7 to 1.2, and the machine's tunnels 0.6 to 0.8. That is all of 8, before any theft.
  The eight busiest relays made 94% of the refusals, as `prover_busy`, with their machines 85% busy. The next sixteen, from 750 single items a second down, made none. So such a machine is good for about 750.
- **Late answers are of two kinds.** At 100,000, four gateways were late in the first 2 s, while all their clients dialled at once ([bug 432](bugs/bug-432-a-starved-gateway-does-not-answer.md)).
  Later ones were nearly all `unconfirmed`, and a little late: a relay leaves only 100 ms for that reply. We did not widen the margin, since no machines were left to measure what that costs.
- **Order broke in both runs.** A batch left out a segment that its proposer had covered 2 s before, and took the next one of that relay. 0bf4d4f is meant to mend that, and has not been run on these machines.

## The simulator again

With [a larger pool for a busy shard](bugs/bug-431-the-busiest-shard-is-full.md), `large.toml` refused 0.019%, and failed only by the same fault of order.
With [the warm-up](bugs/bug-430-a-restarted-gateway-lacks-credit.md), `large-faults.toml` refused 0.092%, and [failed](results/simulated-large-faults-2.json) by one segment, which reached one builder after 6.3 ticks.

That builder exported two of the four busiest gateways, at 200 MB/s. The others saw a queue on the way to it, and sent it only every third proof. Of the two exports that it had missed, only the later was joined to that proof.
The earlier one waited for a patch, and after a mass restart no builder has time for those. That builder is still the weak spot: nothing keeps two gateways from sharing one.
