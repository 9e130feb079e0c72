# The gap to ca3703d

The main job must be no worse than ca3703d's on the same machines. It was worse: [in the simulator](simulator-prices.md), on slow machines, `sharded-quarter` had 24,432 late pairs against 2,750.
On 32 real machines builders' machines were the busiest, and nearly all late pairs were at two builders whose loops waited for a core.
We looked for what the new code spends that ca3703d did not. [Closing the gap](closing-the-gap.md) has what followed. Here we mended a wrong estimate in the lab, and one small cost in a builder's loop. The largest cost that we found, the vouchers, is not mended.

## What a node does in a tick

Simulated, and counted from `--trace`: 250 relays in one shard, 10 builders, 5 items/s a relay. Each relay has two builders there, where a sharded one has one.

| events in a tick | ca3703d | now |
| --- | --- | --- |
| a relay's, in all | 42.7 | 76.1 |
| of those, `Vouchers` from its builders | 0 | 10.0 |
| `Vouchers` from its peers (and it sends as many) | 0 | 23.5 |
| a builder's, in all, with 50 feeds | 263 | 404 |
| of those, `Vouchers` from other builders | 0 | 101 |
| `ReplicaSynced` | 0 | 33 |
| `Wake` | 4 | 12 |
| `Vouchers` that a builder sends to its feeds | 0 | 257 |

**Every other count is the same on both commits, but for the pulls of notices, which halved.** Beats, offers, pulls, proofs, tasks and a relay's wakes have not changed, and pledges and secrets add no event that shows.
At ca3703d vouchers rode on beats. Now each batch is a message, which its feed splits into a message for each peer: a write, a read, and a process woken.

Real processes agree. A relay took 36.3 steps a tick at ca3703d (full size), 45.4 at dc2b026 (45.6 in the quarter), and 50.4 now (the quarter). So removing the relays' copies saved fewer steps than the vouchers added.

## What that costs on real machines

From the profiles and metrics of `sharded-quarter` on 32 machines, at 60dd530. ca3703d did not run on those machines, so these are costs of what is new, and not differences.

| a builder, of 1.17 cores | cores | at full size, by reasoning |
| --- | --- | --- |
| replicas: encoding, writing and syncing | 0.038, and the kernel's writing | more by the bodies; the proofs are the same |
| vouchers in the loop: `courier.take` | 0.013 of the loop's 0.13 | about four times, since there are four times the makers |
| `Tally.Unsure` and the rest of the chain's status, at every wake | 0.007 of the loop's 0.13 | about four times, since it walks all relays |

A builder's wakes took 3.3 s of CPU in the run, against 1.2 s in ca3703d's at full size on faster machines. A relay's `Vouchers` steps were 9% of its loop. Their system calls and wake-ups come on top, and the two relays' profiles have too few samples to say how much.

The simulator prices vouchers by their messages and bytes, and does not have the last row.

## Mended

**The lab gave a builder too little room, below the full rate.** It scaled a builder's own cores by the items: 0.80 core in `sharded-quarter`. But exports, links and replicas go by the feeds, of which the quarter has as many.
A real builder that was not shedding took about 1.5 cores, and its machine spent about 0.5 more outside any process than the others did. It was also told that it had 3 cores, where one at full size has 7.
With shards, the estimate is now at least 0.0085 core a feed (0.13 for the loop, 0.31 for the rest and 0.48 for the kernel, less what `carrying` has, over 100 feeds), and one input for each tick in which a feed accepted anything. That makes 2.00.

The estimate at full size stays 2.54. **So this mends the quarter as a model of the full size, and gains nothing at full size.** It is no gain against ca3703d either, whose figure above has the old placement.

**A wake no longer works out the chain's status,** which nothing there read. That removes the third row above. The figure is the profile's from before; we have not profiled again, and the simulator does not run that code.

## Each change alone

All are simulated, one run each, from da25455. Late pairs include those that were apart, and every run is void. The trials other than the placement were switches in [a scratch build](results/gap-trials.patch), and only bound what a real change could gain.

| `sharded-quarter`, 32 machines, `--slowness 1.4`, 30 s | late pairs | unconfirmed | `prover_busy` | p99 with nothing apart, ticks | a builder's cores: loop, rest |
| --- | --- | --- | --- | --- | --- |
| as it was | 20,131 | 2,570 | 1,645 | 10.36 | 0.103, 0.41 |
| pieces are free | 20,444 | 2,491 | 1,637 | 10.24 | 0.103, 0.38 |
| replicas cost no CPU and no bytes | 15,776 | 2,356 | 1,650 | 11.90 | 0.103, 0.34 |
| vouchers go through a peer only for a relay that asks | 11,849 | 3,106 | 1,487 | 9.50 | 0.097, 0.42 |
| **the new placement** | 42 | 1,147 | 1,897 | 18.69 | 0.104, 0.41 |
| seed 32, as it was | 736 | 2,998 | 1,335 | 4.76 | 0.108, 0.42 |
| seed 32, **the new placement** | 73 | 1,636 | 2,178 | 11.63 | 0.105, 0.41 |

**The placement has a price.** The other machines take 35 relays in place of 33, and the one that loses most to its host was 97% busy. Its relays refuse more, and its load generator fell 9 s behind at p99, against 3.5 (4.5 against 0.4 with seed 32).
A wait includes that, so the p99 with nothing apart is worse on both seeds. We kept the change because the estimate is now true, and builders shed less: their folds went from 0.53 core to 0.70.

**Late pairs are a poor measure here.** They follow whether a builder's machine is one of the worst, and the seed alone moves them 27 times. Compare CPU and counts first, and late pairs over several seeds.
The third trial also sends relays to other builders (127 feeds at most, against 108), and leaves more unconfirmed. So it is no design as it stands.

| `sharded`, 128 machines, simulated | ca3703d, 60 s ([earlier](simulator-prices.md)) | da25455, 20 s | with the third trial |
| --- | --- | --- | --- |
| late pairs | 1,454 | 5,039 | 1,535 |
| refused or unconfirmed | 2,894 | 4,030 | 3,235 |
| p99 with nothing apart, ticks | 3.44 | 3.94 | 3.71 |
| a builder's cores | 1.58 | 2.00 | 1.87 |
| of those, its loop | 0.09 on real machines | 0.21 | 0.15 |
| most feeds at a builder | 110 | 128 | 128 |

**At full size the builder's loop is the gap.** It takes twice the quarter's CPU, with the same feeds. The loops on the four worst machines were busy all the time, and their folds fell to a third or a half of the mean.
Without the standing routes through peers, half of the loop's excess went, and 70% of the late pairs. That is still no match for ca3703d, whose run was three times as long.
The lab's port to ca3703d had not been kept, so we could not run that commit again at these prices. Its binary from before them served for the counts above. Keep the next port as a patch.

## What to try next

1. **Send fewer `Vouchers` messages.** The routes through peers are used whether or not anything is late, so that a censored relay's acknowledgement is no later than another's. That rule need not go.
   A relay could hold its peers' vouchers for its next message to that peer, which is at most a tick away, or for one of its four wakes. A builder could put the vouchers for a feed's peers in one batch a tick, and send only the feed's own at once.
   Both delay the route that only a censored relay needs. Both change behaviour, and need the censors' scenarios.
2. **Make `courier.take` cheaper before a run with 40 builders.** It looks up two maps for each voucher, and grows a slice for each segment and each feed. A maker's list could be taken a row at a time, from a table indexed by relay.
3. **Profile a builder at full size with `--measured`,** since the table's prices for vouchers were never calibrated against these machines.
4. **One `ReplicaSynced` for each sync,** in place of one for each replica.
5. A short builder sheds for want of a core for its loop, not for want of CPU: the loop used 0.16 core and was busy 76% of the time. Nothing here mends that.

## Our wrong guesses

- That the quarter stands for the full size. Its builders had too little room, and their loops half the work.
- That pledges, secrets or a relay's periodic work had added steps. None shows in the counts.
- That the lab's estimate left out only the kernel and the replicas. It left out the exports too, which are as large as both.
- We first estimated every builder by its feeds. That tripled the estimate in networks of one shard, whose builders export nothing. So only sharded ones have the floor.
