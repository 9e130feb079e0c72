# A busy relay logs no proofs for `replicated`

**The problem.** A relay synced each item with its 128 KB proof. At 4,000 items a second that is 530 MB/s, or 46 TB a day, for bytes that are deleted within seconds.
**The floor** is each body once, and one proof a tick. A client that asks for `replicated` waits for the tick's fold anyway.

## The design

- From 64 such submissions a tick, the relay *spares* its log: the item goes to the outbox unwritten. After each fold it makes a checkpoint, while the vouchers travel.
  The item is taken when that is synced. Until then it has no answer, no story, and no fate by this relay's word, and neither has a copy.
- If 1.25 s pass without that, the outbox logs the item after all, under the proof that it has by then: mostly a bundle's. So `unconfirmed` still means logged.
- The checkpoint has a *lease*: the last tick whose segment may have unwritten items. A segment that peers give back after a crash, and the disk never had, is damage only beyond it.
  A relay spares nothing before its lease is on the disk, or after a failed checkpoint.

## What was tried, and why not

| | |
| --- | --- |
| Log the body without its proof, and let the checkpoint make it count | A trial wrote 1.2 to 2.7 KB an item so. The record served only to tell a crash from damage, needed a sync of its own before the segment left, and left items `lost` that nobody had heard of. The lease does the same for nothing. |
| Keep each client's proof, to log it if the fold is late | By arithmetic 640 MB at 4,000 a second, and then a burst of 500 MB/s on a relay that is late already. |
| Log the relay's bundles, and make no more checkpoints | A bundle of 16 is 8 KB an item. |
| Stop sparing while checkpoints are slow | They are slow when the log fills the disk's queue, so a gateway on a slow disk would never begin. |
| Spare from 32 a tick | The busiest relay of the rated load would, for 10 MB/s, and each of its ticks would have one more fold. |

**A wrong guess: that a restart would not notice.** A gateway earned back its credit with the segments of its recovered log ([bug 430](bugs/bug-430-a-restarted-gateway-lacks-credit.md)), and now had little log or none.
Two simulated scenarios of ten refused items once it was ready. A segment of one repeated item made that worse, up to 23% refused, since a declared demand is believed only up to eight times the items.
So it repeats a quarter of its former load, from its oldest saved segment. All twelve runs then passed, and in both scenarios it refused 9,000 to 13,000 items as `not_ready`, where it had refused 16,000 to 24,000.

**What it costs.** Each tick has one more fold, of two inputs, and about six syncs. A spared item's `Server-Timing` and the report's `sync_ms` are those of the checkpoint, so up to a tick and a fold later than before.
Its six ticks count from then, though it left as early as ever. At a tick of over 1.25 s nothing is spared.

**The audit** had held every sync to the bound on `logged`, which no sparing relay can keep. That bound is for the answer `logged`, which only a client that asks for it hears. Syncs for `replicated`, at a relay that is sent 64 such submissions a tick,
now have a row of their own, with 1.5 ticks more. All other syncs keep the old bound. In the simulator, `gateway.toml` has 759 ms at p99 in the new row, for the fast target's 850.

**Tests.** `spare_test.go` in `machine/relay` looks at the disk at every answer, and the one in `node` cuts the power of the real log there. `a-gateway-with-no-log-loses-its-power.toml` is simulated.
`experiments/gateway/power` has the steps for real machines.
