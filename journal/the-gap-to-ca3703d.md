# The gap to ca3703d

The main job must be no worse than ca3703d's on the same machines. It was worse: [in the simulator](simulator-prices.md), on slow machines, `sharded-quarter` had 24,432 late pairs against 2,750.
On 32 real machines builders' machines were the busiest, and nearly all late pairs were at two builders whose loops waited for a core.
We looked for what the new code spends that ca3703d did not. **Two small causes are mended. The largest in the product, the vouchers' messages, is not.**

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

| a builder, of 1.17 cores | cores | at full size |
| --- | --- | --- |
| replicas: encoding, writing and syncing | 0.038, and the kernel's writing | more by the bodies; the proofs are the same |
| vouchers in the loop: `courier.take` and `route` | 0.018 of the loop's 0.13 | about four times, since there are four times the makers |
| `Tally.Unsure` and the rest of the chain's status, at every wake | 0.007 of the loop's 0.13 | about four times, since it walks all relays |

A builder's wakes took 3.3 s of CPU in the run, against 1.2 s in ca3703d's at full size on faster machines. A relay's `Vouchers` steps were 9% of its loop. Their system calls and wake-ups come on top, and the two relays' profiles have too few samples to say how much.

The simulator prices a step by its bytes. So it misses the last two rows, and **its builders' loops at full size are too cheap.**

## Mended

**The lab gave a builder too little room, below the full rate.** It scaled a builder's own cores by the items: 0.80 core in `sharded-quarter`. But exports, links and replicas go by the feeds, of which the quarter has as many.
A real builder that was not shedding took about 1.5 cores, and its machine spent about 0.5 more outside any process than the others did. It was also told that it had 3 cores, where one at full size has 7.
With shards, the estimate is now at least 0.0085 core a feed (0.13 for the loop, 0.31 for the rest and 0.48 for the kernel, less what `carrying` has, over 100 feeds), and one input for each tick in which a feed accepted anything. That makes 2.00.

The estimate at full size stays 2.54. **So this mends the quarter as a model of the full size, and gains nothing at full size.** It is no gain against ca3703d either, whose figure above has the old placement.

**A wake no longer works out the chain's status,** which nothing there read. That removes the third row above. The figure is the profile's from before; we have not profiled again, and the simulator does not run that code.

## Each change alone

The trials are not in yet.

## What to try next

1. **Send fewer `Vouchers` messages.** The routes through peers are used whether or not anything is late, so that a censored relay's acknowledgement is no later than another's. That rule need not go.
   A relay could hold its peers' vouchers for its next message to that peer, which is at most a tick away, or for one of its four wakes. A builder could put the vouchers for a feed's peers in one batch a tick, and send only the feed's own at once.
   Both delay the route that only a censored relay needs. Both change behaviour, and need the censors' scenarios.
2. **Make `courier.take` cheaper before a run with 40 builders.** It looks up two maps for each voucher, and grows a slice for each segment and each feed. A maker's list could be taken a row at a time, from a table indexed by relay.
3. **Price vouchers by their number in the simulator,** or use `--measured`.
4. **One `ReplicaSynced` for each sync,** in place of one for each replica.
5. A short builder sheds for want of a core for its loop, not for want of CPU: the loop used 0.16 core and was busy 76% of the time. Nothing here mends that.

## Our wrong guesses

- That pledges, secrets or a relay's periodic work had added steps. None shows in the counts.
- That the lab's estimate left out only the kernel and the replicas. It left out the exports too, which are as large as both.
- We first estimated every builder by its feeds. That tripled the estimate in networks of one shard, whose builders export nothing. So only sharded ones have the floor.
