# Bug 2243: a wiped builder held its history in memory while it dealt

**Found by** an independent test of [long deals](../long-deals.md), which caused it, on real processes.

**How it showed.** A builder that rebuilt 216 MB took 808 to 954 MB, where f4aad09f took 158 MB.

**Cause.** A deal that had ended kept its batch and all its pieces while any slower relay had yet to answer, for 15 s or more. Nothing bounded how many did so. And 64 MB of batches were tried at once, which is about 500 MB with their pieces and the collector's slack.

**Fix.** Ended deals hold at most 32 MB of pieces beside the largest, and the oldest is left to mending first (`deposit/linger.go`). A builder tries 16 MB of batches at once.

| real processes, 150 MB at the builder, four of six relays at 25 Mbit/s; one run each, on a busy machine | most memory | until a new batch is final |
| --- | --- | --- |
| f4aad09f | 257 MB | 16 s |
| before | 883 MB | 36 s |
| with the bound on ended deals, and the fix of [bug 2244](bug-2244-needless-pieces-queue-up.md) | 653 MB | 12 s |
| with 16 MB at once too | 359 MB | 20 s |

**Cost.** Over a round trip of 250 ms, small batches are dealt at 64 MB a second at most, and batches of over 8 MB go one at a time. In a burst of deals, slow relays get more of their pieces from mending.
Single runs can't say whether the last row's 20 s is a cost or noise.

**Tests.** `TestSlowRelaysKeepNoHistoryInABuildersMemory` and `TestTheBatchesThatAreTriedAtOnceTakeLittleMemory`.
