# Failing disks, clocks, admission and the recipes

An independent test of the fixes of bugs 733, 734, 850 to 862, 866, 867, 869, 870 and 872 to 875.

## Found

- Closed: [895](../bugs/bug-895-wait-comes-back-to-a-cut-off-relay.md), [896](../bugs/bug-896-outages-shrink-bundles-for-good.md) and [897](../bugs/bug-897-a-killed-browser-loses-a-new-key.md). Open: [898](../bugs/bug-898-wrong-clocks-halt-the-chain.md).
- Since bug 875's fix, three browser tests could click before the page had read its books. A delay showed it in one. They now wait.
- Left: a start on a read-only disk still exits, with a clear error. The Python client takes the digits before an unescaped `/` in a password for a port, and prints them.

## What held, on real processes

- **850.** A relay and a builder started while the syncs, or the reads, of each of their folders failed, and on full disks. They stayed up, leaked no descriptors, and resumed.
- **734.** A relay's log, its checkpoint and a builder's replicas came back, also on a full disk. Every item was included. The relay refused items for under 3 s.
- **Both, under load.** Through 90 such starts among four relays and four builders, all 9,119 `logged` items were included.
- **733.** A lone builder lost no batch to 25 s of read errors, even with its relays down. It mended flipped bits.
- **852, 858, 862, 866, 867 and 872 to 875.** The first cases pass. In 873's, one bundle of the best 717 was still refused.

With its fix undone, each test of bugs 851 to 862, 866, 869, 870 and 872 to 875 fails.

## Changed tests

| test | verdict |
| --- | --- |
| `TestEveryClientTakesTheSameCodesAsConclusive` | Too loose: any subset passed, even the list of bug 851. It now pins the page's list. |
| `TestAPageOnAnAllowedOriginSignsAgainOnlyWhatNoRelayCanHave` | As strict. Its old first step demanded the bug. |
| `TestABlockWaitsForFewSyncsInARow` | As strict. A tenth sync counts at any length. |
| `TestANewNodeThatHasHeardTwoHistoriesStopsUntilItHasACheckpoint` | As strict. Only its setup may take longer. |
| `TestARunningRelayTakesUpAFileWhoseReadErrorHasPassed` | Stricter: a whole node, a checkpoint, and a control. |
| `TestAHostileDealerCostsARelayABoundedDiskAndLine` | As strict together with `TestARelayTakesPiecesAsFastAsTheRatingMakesThem`, which pins the rate that it now sets. |
| `test_follower.py` | Stricter. It fails without either half of the fix. |
