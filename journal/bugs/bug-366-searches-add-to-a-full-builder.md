# Bug 366: searches add to the memory of a full builder (open)

**Found by** adding the cache of [bug 365](bug-365-each-search-read-a-whole-batch.md) to the model of a builder's memory. No run has shown it.

| modelled, after a halt and hostile proposals | without searches | with a full cache |
| --- | --- | --- |
| the ledger is full | 1,662 MB | 1,930 MB |
| and the builder makes a census again | 1,849 MB | 2,117 MB |
| or all that was proposed expires at once | 1,970 MB | 2,238 MB |

The batch that a search is reading comes on top, at up to 205 MB. The model never counted that, so the last two rows could pass 2 GB before there was a cache.

Nor does the model count orphans. Hostile nodes can add 128 MiB of bequests, and 316 to 740 MB that have [room reserved](../allowances.md), each with its index.

**Test.** `TestABuilderFitsInItsMemoryWithAFullCacheOfBatches`.

**Mended: the cache.** It now has only IDs and positions, and the index reads each body that an answer shows. Three batches of 200,000 items take 24 MiB, so the table's last row is 1,995 MB, and the test demands under 2 GB.
The cost is up to 512 lookups in the index, and a pass over the IDs, for each batch in an answer. That was not timed.

**Still open.** The batch that is being read, and the orphans. The first needs a decoder of batches that streams, which was not built. The test expects the first.

**The smaller cache does not close the first case either.** With no batch being read, the builder stands at about 2,000 MB, and one run measured 2,001. The test had come to demand that this case fit. It is under this bug's mark again.

**Neither a streaming decoder nor a smaller pool would be enough.** The model's worst case is 1,079 MB of ledger and census, 385 of pool, 205 for a proposal's file, 300 of unproven answers and 25 of cache. [Vouchers for decided segments](bug-907-no-voucher-once-decided.md) may add 13.
Hostile nodes' 450 MB of orphans are more than the whole pool, and those with room reserved can't be dropped, since some may be `replicated`. So the ledger would have to shrink. That is arithmetic, and nothing was built.

**Narrowed.** Relays now [ask by fates](../one-question.md), which read no batch. A builder reads one only for evidence: that a client has asked a relay for, or of an item whose fate no quorum tells, or of a copy in a halt. So relays that restart no longer cause it, but a hostile relay still can. The cache has only IDs, in 20 MiB.
