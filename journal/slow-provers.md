# How slow a prover can keep six ticks

## The answer

`rated` is 200 times faster than a published core, and the whole design leans on it. At full size and rated load, in the simulator:

| network | slowest prover that kept promise 3 | for each input | first that did not |
| --- | --- | --- | --- |
| the default mesh | `rated*3` | 15 ms | `rated*4`: worst 6.94 ticks |
| `fold_ms = 170` | `rated*4` | 20 ms | `rated*5`: worst 7.42 ticks |
| `lockstep = true` | **`rated*5`** | 25 ms | `rated*6`: worst 6.49 ticks |

**The aim, six ticks on `laptop` (108 ms an input), was missed by a wide margin.** No design here comes near it.

## How it was measured

`go run ./experiments/provers` runs the real relays and builders in the simulator, and the real audit. Every figure is **simulated**
unless it says otherwise, and is one run of seed 1. `rated*N` proves N times more slowly than `rated`; its check lies in proportion between
`rated`'s 1 ms and `laptop`'s 9. `laptop` is about `rated*22`, with a floor of 303 ms.

The traffic is that of `rated.toml`, but for 8 s, with short lifetimes and no chain: a full-size run takes 27 GB as it is.
So these runs say nothing about sealing large blocks on a slow prover. Faults begin at 4 s. A relay has a core for its ticks and more in
proportion to its load and the prover's slowness, up to 8; a builder has 2. On `laptop`, a core is a whole laptop.

*p50* and *p99* are the wait, in ticks. *Worst* is from acknowledgement to covered, which promise 3 holds to 6. *Refused*, a relay's mean
*MB/s in*, and *prover ms* (all relays' prover time, for each accepted item) are over seconds 4 to 8.
500 relays with 40 builders have about as many relays for each feed as 4,000 do, and cost a thirtieth as much; we explored there.
They flatter the worst pair by up to a tick, so the break-even comes from full size only.

## The sweep

4,000 relays, 40 builders, 20,000 items a second, healthy.

| prover | mesh: p50 | p99 | worst | refused | lockstep: p50 | p99 | worst | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rated` | 1.76 | 2.64 | 3.15 | 0.0% | 2.77 | 4.13 | 4.55 | 0.4% |
| `rated*2` | 1.90 | 3.11 | 4.62 | 0.0% | 2.83 | 4.22 | 4.68 | 0.4% |
| `rated*3` | 2.41 | 3.97 | **5.83** | 0.0% | 2.93 | 4.34 | 5.48 | 0.4% |
| `rated*4` | 3.14 | 5.03 | 6.94 | 0.1% | 3.06 | 4.50 | 5.63 | 0.4% |
| `rated*5` | 4.00 | 6.41 | 7.24 | 2.0% | 3.21 | 4.95 | **5.80** | 0.5% |
| `rated*6` | 4.23 | 6.74 | 8.29 | 2.2% | 3.38 | 5.29 | 6.49 | 0.6% |
| `rated*8` | 4.76 | 7.20 | 9.12 | 5.5% | 3.87 | 5.84 | 7.41 | 1.5% |
| `rated*12` | | | | | 4.85 | 7.03 | 9.25 | 5.6% |
| `laptop` | did not fit in 32 GB | | | | 9.21 | 24.94 | over 30 | 41% |

The mesh falls off a step, not down a slope. Its peers tick half a tick apart, so a hop takes half a tick while a fold and its journey fit in
250 ms, and a tick and a half as soon as they don't. In lockstep a hop always takes one tick. Lockstep's 0.4% at the fast end is probably admission still opening up
at the start: at 500 relays, `rated*5` and 20 s of load, 0.04% was refused after the first 10 s.

## The rivals

- **Random phases**: the starting design.
- **Few inputs** (`fold_ms = 170`): keep the alternating phases, and fold only as many of the most useful inputs as make the half-tick turn.
- **Lockstep**: the other choice of phases. All relays tick together, and fold the most useful inputs that fit in 400 ms.
- **Pass on**: fold every peer however long it takes, and in each tick that the fold won't end in, send the peer's verified proof that adds
  the most. *Long folds* is its control, and sends nothing in those ticks.
- **Funnel**: basins of 250 relays. Two in three are leaves, which hold only their own items and send them one way to two hubs, with the next hubs
  as spares. A hub hears four leaves and four hubs, and holds its basin's items. A builder hears two hubs of each basin.

At full size and `rated*4`, where the default has just failed. Each condition shows p99 / worst.

| design | healthy | a third dead | a tenth hostile | refused | MB/s in | prover ms |
| --- | --- | --- | --- | --- | --- | --- |
| mesh | 5.03 / 6.94 | 4.69 / 6.45 | 5.38 / 7.07 | 0.1% | 7.7 | 101 |
| random phases | 4.67 / 6.01 | 4.31 / 5.49 (500 relays) | 4.60 / 5.93 (500 relays) | 0.1% | 7.9 | 107 |
| few inputs | **4.07** / **5.86** | **4.03** / **5.60** | 4.47 / 6.87 | 1.1% | 8.0 | 92 |
| lockstep | 4.50 / **5.63** | 4.44 / **5.63** | 4.57 / 6.46 | 0.4% | 7.9 | 109 |
| long folds | 5.93 / 8.59 | 5.11 / 7.38 (500 relays) | 5.46 / 7.62 (500 relays) | 0.2% | 7.7 | 101 |
| pass on | 6.02 / 8.39 | 5.21 / 7.94 | 5.42 / 7.59 (500 relays) | 0.2% | 7.7 | 102 |
| funnel | 6.62 / 9.07 | 6.42 / 9.04 | 6.97 / never | 0.0% | **0.8** | **55** |
| funnel in lockstep | 6.56 / 8.59 | 6.29 / 7.86 (500 relays) | 6.38 / 8.63 (500 relays) | 0.0% | **0.8** | 56 |

The last three columns are of the healthy run. **The break-evens are for a healthy network.** With a third dead, lockstep still keeps six ticks at
`rated*5` (worst 5.77). With a tenth hostile no design does at `rated*4`: lockstep is late with 50 pairs of about six million. We did not find that break-even.
Long folds and pass on also break the 32 KB bound on an offer, with up to 37 KB.
These runs came before the last changes to how relays ration floods, so the hostile column may have moved.

Healthy, at 500 relays, p99 / worst:

| design | `rated` | `rated*8` | `laptop` | refused on `laptop` | prover ms on `laptop` |
| --- | --- | --- | --- | --- | --- |
| mesh | **2.58** / 2.93 | 6.94 / 8.26 | 12.53 / 17.15 | 40% | 436 |
| random phases | 2.99 / 3.70 | 6.06 / 7.33 | 11.79 / 15.33 | 40% | 436 |
| few inputs | as the mesh | 6.76 / 10.11, refusing 32% | as the mesh | | |
| lockstep | 4.07 / 4.42 | **5.62** / 6.77 | **11.04** / 15.73 | 40% | 436 |
| long folds | as the mesh | 8.22 / 10.28 | 16.49 / 19.76 | 13% | 253 |
| pass on | 2.57 / 2.99 | 10.18 / 12.75 | 15.82 / 19.92 | 12% | 288 |
| funnel | 4.14 / 5.67 | 9.42 / 12.12 | 19.01 / 23.19 | 40% | 360 |
| funnel in lockstep | 5.90 / 7.29 | 7.39 / 9.60 | 17.76 / 22.48 | 40% | 361 |

**Passing on gains next to nothing.** A fold puts an item under more proofs; passing on swaps one proof for another, so on average no more
of them have the item than before. Builders need a proof with that item among their feeds, and only folding makes one likelier.

**The funnel wins on bytes, tenfold, and on prover time, twofold, and loses on what was asked.** It cannot narrow to a few roots: a relay
feeds two builders at most, so each item must reach 20 relays whatever the shape. Gathering and then spreading takes about six folds by our count, where the mesh,
which does both at once, takes three or four. And a mesh can skip a peer, whose news comes by another; a hub can't skip a leaf.
Even at `rated` and full size it breaks two promises:

- *Promise 3 with faults.* Healthy, its worst pair takes 5.63 ticks. With a third dead it takes 6.68, and with a tenth hostile some items never arrive.
  The likely cause: nothing flows back to a leaf, so it can't tell a hub that forwards from one that only beats.
- *Promise 5.* Offered twice its rating (240 relays, 16 s) it accepted 199.5%, where the mesh and lockstep kept the promise. Admission rests on every relay
  seeing everyone's demand, and a leaf sees its own. Equal shares would be safe, but the busiest honest relay needs 30 times its share.
  Builders would have to work out the fair level and send it back down, two or more hops late, on the word of hubs that may lie. We did not build that,
  since the funnel had lost on the wait already.

## The choice

The mesh stays the default, and is the fastest at `rated`. Two rivals keep the promises where the mesh does not, so they ship as genesis settings:

| the prover, for each input | setting | price |
| --- | --- | --- |
| up to 15 ms | none | |
| 15 to 20 ms | `fold_ms = 170` | about 1% refused as `prover_busy`, above the 0.1% target: a short fold has little room for own items |
| 20 ms and slower | `lockstep = true` | 1.5 ticks more at p99 if the prover is fast after all |

With lockstep at `rated`, `overload`, `crashes`, `hostile`, `inclusion`, `jump` and `surrounded` all pass in the simulator. On **real processes**, with 24 relays,
the chain, a third killed and two hostile, on a shared machine that was 97% busy, `scenarios/lockstep.toml` (`rated*5`) kept every promise with p99 3.32 and worst 4.51 ticks
([report](results/lockstep.json)). So did `scenarios/few-inputs.toml` (`rated*4`), with 2.72 and 3.72 ([report](results/few-inputs.json)).
A network that small shows that the settings work, not that they win.

## Why not `laptop`

Three walls, each enough alone. These are arithmetic, not measurements.

1. **Spreading.** A tick holds three inputs: the last aggregate, the relay's own items, and one peer. So what a proof covers can only double each tick.
   A builder's 112 feeds must each cover about 180 of the 4,000 origins for 99% of items to be under one of them: seven or eight doublings.
2. **The busiest relay.** 160 items a second at 108 ms is 17 laptops before any bundle is folded again, and about 26 in bundles of three. A tick's 80 items
   then take four levels of 350 ms, nearly three ticks, before they leave. With 8 cores it must refuse most.
3. **The builder.** Checking 112 proofs at 9 ms takes 1,008 ms of the 1,000 that its two cores have in a tick. That is the likely reason why full size
   (p99 25) is so much worse than 500 relays, with 18 feeds (p99 11).

## What the race found in the mesh, and wrong guesses

- **A collapse.** On `laptop` the network did not just slow down: most items were never covered. A proof that had waited 8 ticks was folded first,
  so that nothing starves. With one input a tick, that stale proof was all that was folded, and every later one became overdue in turn.
  Now any proof that has the overdue *segment* will do, and the one that adds the most is taken. In a trial of lockstep at 500 relays, the median wait went from infinite to about 7.5 ticks.
- **"Most useful" is not "most segments".** A peer's own new segment leaves only through its few neighbours' folds, and they all passed it over for larger gains.
  Putting it first took p99 from 6.42 to 5.84 in lockstep at `rated*10` (500 relays). Weighing items and rarity gave 5.75, but costs a pass over every cell.
- The funnel looked the likeliest winner on paper, since it folds little overlap. That was before counting the 20 copies.
- The alternating phases, chosen at `rated`, are worse than random ones once a fold passes half a tick.
- Letting a relay queue twice as many items for its prover cut refusals at `rated*8` from 0.9% to 0.1%, but with a relay of 160 items a second at
  `rated*7` the worst wait went from 6.7 to 10.1 ticks. Promise 5 says refuse, so the limit stayed. Bundles of 3 or 4 rather than 8 gained 0.1 to 0.5 ticks
  at p99 and made the worst pair no better for that relay. On `laptop`, four times the queue and bundles of three cut refusals from 40% to 3% at 500 relays, with a p99 of 12 to 13.
  Those were throwaway changes, and are not in the tree.
