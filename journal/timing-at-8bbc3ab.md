# Timing at 8bbc3ab

Every figure is from real processes on a quiet machine of 32 cores (a virtual AMD EPYC), a fresh one for each of the three sections.
Two commits took turns, the older first, three times each, with no warm-up. A cell has its three runs in order, and no run is left out.
*CPU wait* is how long all 32 cores together waited for their host, over a commit's whole turn.

## Against 5d0383a8

```sh
go build -o out/tidewater ./cmd/tidewater
out/tidewater bench --for 20s
out/tidewater run scenarios/one-machine.toml --seed 9182736451 --report out/r.json
out/tidewater run scenarios/gateway.toml --seed 9182736451 --report out/r.json
out/tidewater run scenarios/final-local.toml --report out/r.json --details out/d.txt    # 8bbc3ab alone
```

The seed was new, and both commits have the same two scenario files.

| | 5d0383a8 | 8bbc3ab |
| --- | --- | --- |
| CPU wait, s, in turns of 163 s and of 225 s | 4; 72; 11 | 40; 43; 3 |
| **`bench`:** `tick_ms_p99`, of 125 | 118; 110; 110 | 109; 121; 101 |
| `tick_ms_p50` | 88; 87; 87 | 88; 94; 85 |
| `cores_without_prover`, of 0.10 | 0.069; 0.067; 0.067 | 0.067; 0.082; 0.061 |
| `rss_mb`, of 250 | 243; 242; 241 | 244; 244; 240 |
| MB/s in, of 8.9 | 8.41; 8.41; 8.41 | 8.42; 8.42; 8.41 |
| **`one-machine`:** verdict | pass; pass; pass | pass; pass; pass |
| p99 wait, ticks | 1.75; 1.75; 1.75 | 1.76; 1.75; 1.73 |
| worst wait | 2.73; 2.80; 2.71 | 2.84; 2.89; 2.79 |
| `replicated`, p50, ms | 619; 615; 617 | 613; 607; 599 |
| `replicated`, p99 | 919; 920; 918 | 918; 915; 903 |
| `logged`, p99 | 31; 29; 29 | 27; 32; 22 |
| refused, of 40,122 | 0; 0; 0 | 0; 0; 0 |
| a relay's memory, mean MB | 104; 104; 104 | 106; 106; 106 |
| a relay's memory, worst MB | 244; 244; 245 | 126; 125; 116 |
| the mean relay's cores | 0.214; 0.212; 0.213 | 0.212; 0.212; 0.209 |
| stolen, % | 0.0; 0.7; 0.2 | 1.6; 1.7; 0.0 |
| **`gateway`:** verdict | pass; pass; pass | pass; pass; pass |
| p99 wait, ticks | 1.96; 1.90; 1.85 | 2.02; 2.20; 1.86 |
| worst wait | 3.70; 3.90; 4.01 | 4.18; 3.77; 3.94 |
| `replicated`, p50, ms | 562; 574; 558 | 564; 565; 561 |
| `replicated`, p99 | 925; 941; 906 | 975; 1,070; 919 |
| `logged`, p99 | 687; 601; 549 | 569; 690; 599 |
| refused, of 131,487 | 826; 794; 793 | 1,037; 535; 867 |
| as `no_credit` | 502; 504; 504 | 1,037; 535; 592 |
| as `prover_busy` | 296; 290; 271 | 0; 0; 270 |
| as `disk_failing` | 28; 0; 18 | 0; 0; 5 |
| `refused_share`, which leaves out the first 10 s | 0; 0; 0 | 0; 0; 0 |
| a relay's memory, mean MB | 111; 111; 111 | 110; 110; 109 |
| a relay's memory, worst MB | 462; 476; 439 | 476; 480; 455 |
| the busiest relay's cores | 14.9; 15.0; 14.9 | 14.8; 15.0; 14.8 |
| MB/s into the mean relay | 1.75; 1.75; 1.74 | 1.63; 1.63; 1.63 |
| `final` with 2 s blocks, p50, ms | not reported | 2,198; 2,238; 2,159 |
| `final`, p99 | not reported | 3,704; 3,358; 3,487 |
| stolen, % | 0.0; 1.9; 0.0 | 0.0; 0.1; 0.0 |

**Neither commit is faster.** Two figures clearly moved: the worst relay's memory in `one-machine` halved, and the mean relay of `gateway` takes 7% fewer bytes.
The gateway's p99 wait and p99 to `replicated` were worse in two runs of three.
Its worst time to `final` is infinite in each run. A refused item counts so, but we did not check that only those did.

### The time to `final`

`final-local.toml` ran with its own seed, 41. It has 48 relays in 2 shards, 7 builders, blocks of 500 ms, round trips of 20 to 200 ms, and 1,000 items/s for 40 s. 5d0383a8 can't read it.
All three runs **passed** and refused nothing, with a p99 wait of 1.46 ticks. Nothing was stolen.

| stage: p50, p99, ms | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| to half of the builders | 455, 722 | 469, 729 | 456, 718 |
| to its batch's date | 339, 568 | 274, 556 | 279, 571 |
| to decided | 225, 251 | 230, 259 | 227, 253 |
| to witnessed at a builder | 303, 319 | 304, 326 | 302, 322 |
| to the wallet | 134, 192 | 132, 189 | 134, 187 |
| **all,** where the aim is 1,500 and 2,500 | 1,426, 1,883 | 1,403, 1,899 | 1,392, 1,901 |
| the worst item | 2,010 | 1,938 | 1,924 |
| to `replicated` | 537, 811 | 539, 814 | 540, 814 |

## The race with GossipSub and CometBFT's mempool

The course and the rivals' tuning are those of [the race with bundles](the-race-with-bundles.md), and were not tuned again. Every heat had the same four cores to itself, clients included:

```sh
go build -o out/ ./experiments/gossipsub
taskset -c 4-7 out/gossipsub --relays 9 --builders 1 --round-trip 0 --bundle 250 --warm-up 2s --measure 5s \
	--mesh 4 --results out/h.json --contestants "$WHO" --prover "$PROVER" --threads 1 --rates "$RATE"
```

CometBFT item by item had `--threads 2`, and whole bundles are `--whole`. The rates, in thousands, were 6, 8, 10, and 32, 40, 48, 64, 80, 96, 128, 160, 192.
Each carrier began at a guess, and in later rounds at its last limit. It went up until it failed, or down until it held. So every limit was found, to within a step of up to a third.
The CPU wait was 3.0, 8.8 and 0.1 s in the rounds of 8bbc3ab, and 0.2, 6.5 and 0.1 s in those of 5d0383a8. The last column is from the first round alone.

| carrier | prover | highest rate held, thousands | thousands for each core | wait p50, ms | p99, ms | p50 at 2,000 a second |
| --- | --- | --- | --- | --- | --- | --- |
| Tidewater | `free` | 80; 96; 80 | 287; 340; 292 | 397; 423; 392 | 857; 902; 973 | 304 |
| Tidewater at 5d0383a8 | `free` | 80; 64; 96 | 281; 281; 329 | 446; 398; 959 | 1,076; 853; 1,987 | 197 |
| CometBFT, item by item | `free` | 8; 6; 8 | 22; 16; 21 | 1,287; 1,010; 1,722 | 1,812; 1,811; 2,411 | 10 |
| GossipSub, item by item | `free` | 6; 6; 6 | 18; 16; 17 | 68; 185; 86 | 220; 602; 241 | 28 |
| CometBFT, whole bundles | `free` | 32; 32; 32 | 86; 89; 87 | 1,239; 1,485; 621 | 1,905; 2,568; 1,082 | 14 |
| GossipSub, whole bundles | `free` | 128; 128; 160 | 406; 407; 542 | 130; 134; 536 | 1,670; 744; 1,567 | 4 |
| GossipSub, whole bundles and their proofs | `free` | 64; 64; 80 | 181; 186; 233 | 129; 133; 1,445 | 990; 551; 2,488 | 5 |
| Tidewater | `rated` | 48; 48; 48 | 133; 134; 135 | 573; 511; 487 | 1,005; 871; 844 | 281 |
| Tidewater at 5d0383a8 | `rated` | 48; 48; 48 | 143; 145; 142 | 490; 482; 489 | 929; 924; 923 | 283 |
| GossipSub, whole bundles and their proofs | `rated` | 32; 64; 48 | 89; 183; 129 | 363; 665; 1,122 | 1,603; 2,742; 2,563 | 7 |

- **The aim of ten times for each core is met only against rivals that pass on each item by itself:** 13 to 21 times, round by round.
- GossipSub with whole bundles and no proofs beats Tidewater in rate and for each core. With proofs and `rated` the two are level, and GossipSub varies more.
- With `rated`, 8bbc3ab carries 6% less for each core than 5d0383a8, in every round. We did not look for the cause.
- From 32,000 every heat of Tidewater, held or not, missed one of the audit's bounds.
- **With the cores 94% busy or more, the audit also reported promise 2,** in four heats of 8bbc3ab and five of 5d0383a8, and mostly promise 5 with it. One of those, of 5d0383a8, was a held heat.

[The list of heats](results/race-at-8bbc3ab.txt) has them all.

The rounds kept only each finding's subject. So one more heat of 8bbc3ab ran at 128,000, on the machine of the next section, and was not held.
Its audit counted 78,750 items called `replicated` before the builder had them, 21,750 covered late, 7,750 answers later than 2 s, and 96,253 valid items rejected. It reported no lost item.
The first is the symptom of [bug 485](bugs/bug-485-replicated-before-the-builder-had-it.md), in which a starved lab reads the coverage late, and the last race had such rejections too. We did not confirm either cause again.

## Against the baseline, de8453a

Only `out/tidewater bench --for 20s` ran. `one-machine` was not tried on the baseline.

| | de8453a | 8bbc3ab |
| --- | --- | --- |
| CPU wait, s; the very last includes that extra heat | 0.01; 0.01; 6.1 | 0.01; 0.01; 14.6 |
| `tick_ms_p99`, of 125 | **131; 137; 160** | 108; 102; 122 |
| `tick_ms_p50` | 104; 105; 117 | 87; 86; 95 |
| `cores_without_prover`, of 0.10 | 0.090; 0.093; **0.119** | 0.065; 0.064; 0.085 |
| `rss_mb`, of 250 | **267; 270; 265** | 243; 242; 242 |
| MB/s in, of 8.9 | 8.42; 8.43; 8.43 | 8.42; 8.40; 8.42 |
