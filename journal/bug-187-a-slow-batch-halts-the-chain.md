# Bug 187: a slow batch that the next block needed never came

**Found by** a tester who attacked the fix of [bug 17](bug-17-batches-given-up-while-served.md).

**How it showed.** One builder of four was down, and another needed a batch that took a minute to send. It began from the first byte every 45 s, and no block came for as long as the tester waited.

**Cause.** Only the backfill went on with an answer that had been cut off. And a sender hung up on a line of under 52 KB/s, which a receiver would have waited for.

**Fix.** The keeper does so too. A sender gives each 64 KiB its time, where it was each 256.

**Test.** `TestABatchThatTheNextBlockNeedsComesThoughItTakesAMinuteToSend`, in `internal/world/engine/validator`, fails without the first. The second has none.
In the first case, on real processes, the chain now goes on after 153 s.

**Cost.** The first 45 s of the batch are sent twice. Large answers take four times as many writes.

**Attacked** by a tester who did not write it. On real processes, where two senders shared one line of 100 KB/s, the chain went on after 175 s, though the batch alone would take 26 s. At 60 KB/s, where it would take 43 s, no block came in the 5 minutes of the one run, and a sender had hung up. The calls to several builders probably starve each other on one thin line, so the fix does not cover that.

**Still open.** With two senders on one line of 60 KB/s, no block came for 5 minutes, in one run. The calls probably starve each other. `TestASlowBatchComesThoughTwoBuildersSendItOnOneLine` shows it.

**Left to try.** Ask only one builder at a time while an answer is being waited out.
