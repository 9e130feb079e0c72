# The race with bundles

## The problem

In [the first race](gossipsub.md) each item came with a proof of 128 KB, so uploads filled the cores before forwarding did. Bundles let the carriers be the limit.
`experiments/gossipsub/bundles` runs this race. The figures are in [performance](../docs/performance.md), and every heat is in [race-with-bundles.json](results/race-with-bundles.json). The nodes are those of 5bfc017b.

## What is fair to the rivals

CometBFT v0.40.1 runs its own mempool and transport, without consensus, recheck, disk or limits, and with packets of 64 KB. Its bytes leave out the encryption's padding.
Tidewater is rated for twice the load, since bundles are uneven.

A mempool passes on transactions one by one. But a team with our clients could pass on each bundle as one message, so we race that too.
Only GossipSub with proofs leaves a builder able to tell a valid item from a forged one.

Tuning, one heat each, in thousands of items/s for each core:

| | mesh 8, 2 threads | mesh 4, 1 thread | chosen |
| --- | --- | --- | --- |
| GossipSub, whole, at 32,000 | 188 | 279 | the second |
| GossipSub with proofs, at 32,000 | 102, not held | 180 | the second |
| GossipSub, item by item, at 4,000 | 9, not held | 19, not held | the second |
| CometBFT, whole, at 16,000 | 25, not held | 87 | 1 thread |
| CometBFT, item by item, at 4,000 | 21, not held | 15, not held | 2 threads |

## What we learned

- **The factor of ten is batching.** Given whole bundles and no proofs to carry, GossipSub matches Tidewater for each core and holds a higher rate. At 32,000 it takes three times the bytes.
- With proofs, GossipSub takes about twice the CPU if proving is free. With `rated`, Tidewater's folds use up most of that lead.
- A rival's best figure for each core comes when the cores are full and its wait is seconds, because it then reads more at each waking.
- Nine relays in a full mesh are one hop apart. This says nothing of 4,000.
- A relay's profile at 32,000 shows no cheap waste for each item: decoding and hashing 22%, the loop 20%, the API 16%. Across those, 16% was the kernel compacting memory for huge pages, on a machine that was nearly out of it.

## What went wrong

- **Round 2 is void.** Other work used up the machine's memory, and clients sent up to 80 s late. Before that Tidewater held 32,000 and 48,000, at 276,000 and 326,000 for each core. Round 4 replaces it, but had 4 cores, and was stopped before its last heats.
- In round 1, Tidewater with `rated` refused 63% at 12,000. It held 16,000 in three other heats. The cores were not ours alone.
- From 48,000 on two cores the clients were themselves up to a second late, or more, so the highest rates are partly theirs.
- **A false alarm** ([bug 485](bugs/bug-485-replicated-before-the-builder-had-it.md)). In rounds 1 and 3 at 64,000, and round 3 at 48,000, the audit found items called `replicated` before the builder had them: 15,250, 34,500 and 250.
  The starved lab saw the coverage late. The same heats had valid items rejected, probably because late clients left them too little of their 4 s to live.
