# Bug 1210: equal payments that stated one nonce became one item (closed)

**Found by** [an independent test](../reviews/review-of-the-call-that-pays.md), on real processes. It was in no release.

**How it showed.** 240 runs of `submit --until-included --nonce 0`, 40 at a time, each had its own name and the same terms. All 240 said "paid", and the batches had 222 items.
600 runs of `prove --nonce 0` with one key file, eight at a time, made 595 items. Those of 5d0383a8 made 600, as its documents promise.

**Cause.** The fix of [bug 742](bug-742-separate-signers-make-one-item.md) deleted the turns at the key file, which a stated nonce still needs. The call that pays never had them, and two records can hold one item.

**Fix.** The turns are back, for stated nonces only. The call that pays takes its turn at the folder of records, since Go's wallet has no key file. The same runs then made 240 and 600 items.

| option | |
| --- | --- |
| a line in the changelog | It was there. But a payment was lost in silence, and users gained only a millisecond. |
| a file for each item among the records, made exclusively | It needs no lock, but leaves 5,000 files for 5,000 lines, and does nothing for `submit` and `prove`. |
| **the turns of 5d0383a8** | Chosen. They had been through bugs 938 and 939. |

**What is left** is what 5d0383a8 left: signers that state one nonce, and share no key file or folder on Linux. Go's `Prove` counts a nonce of 0 as stated.

**Tests.** `TestEqualPaymentsOfOneMillisecondUnderTwoNamesAreBothMade` and its twin in Python, and the four tests of the turns, which are restored.
