# Bug 604: a twin's item was never delivered if its rival expired, or if there was no chain (fixed)

**Found by** an independent test of the relay's core, on real processes.

**How it showed.** Twins on two sides of a cut logged items in the same ticks. The first twin's reached the builders, and expired in a halt. Three of the second's four stayed `covered` through 22 blocks, and expired. With no chain, none of the four reached a builder.

**Cause.** A node takes one segment of each name, and no other even once that has expired. A relay salvaged its items only when a notice gave the name to a rival, and these rivals were in no notice.
The same held where one process signs a name twice ([bug 9](bug-09-liars-set-a-clock.md)), and where a restarted relay got the rival back from a peer before it had checked its own disk.

**Fix.** A relay already asks every builder about a segment that lacks vouchers. For an old segment the answer now shows which version the builder has, or that its version has expired, under the MAC. Once over a third show another, the relay salvages the items.
It also salvages a saved segment whose name is another's in its own pool. No message has changed its size or its form.

**What was not built.** To salvage whatever is unvouched after a later segment is replicated needs no new answer. But that is what every backlog looks like, so it would send each backlog twice.

**A trial that failed.** [Twins' turns](bug-603-a-copy-gets-its-relay-banned.md) were four ticks at first. Beside a twin that signed every name, the other learnt of its loss at the end of each turn, and its new segment lost its name again. That went on for 60 s in 11 runs of 12, with whole nodes in virtual time. A turn is now eight ticks.

**Tests.** `TestAnItemReachesTheBuildersThoughItsRivalIsInNoNotice` and `TestARestartedRelayCarriesASavedSegmentWhoseRivalCameBackFirst` fail without the fix, and `TestADisplacedTwinsItemsGetPastABusyTwin` with the trial. `TestForgedVouchersHaveNoItemSentTwice` is for those who pass answers on.
The first case was played again on real processes, with a chain and without. All four items arrived in each.

**Cost.** Such an item is about 12 ticks late. These answers have a MAC of 8 bytes and not 16, which led to [bug 716](bug-716-rivals-can-share-a-version.md). A relay of an earlier release doesn't count them, so beside new builders it may not call a backlog `replicated` before that is included.

**Left open.** [Bug 710](bug-710-twins-split-the-builders.md).
