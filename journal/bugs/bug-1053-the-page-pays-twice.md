# Bug 1053: the example page paid twice, in three ways (closed)

**Found by** an independent test of the clients, in Chromium, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A click hung at a paused relay, and a second one paid through another. When the first failed, the page said that a resend was safe, and the resend was a new payment. | The advice went by the failed click's own record, which the page had let go of. | A resend is called safe only while the page holds the payment that it would send. |
| A click waited for a paused relay's status. Another tab paid, and saw the end. The relay resumed, and the first click signed and paid too. | The books were read only after the wait, when the payment had been struck out. | A click that has yet to sign takes up what another page enters, as soon as that is entered. |
| After a reload, the same recipients in another order were paid again. | The books were keyed by the order that was typed. | They are looked up by the sorted recipients. Entries that were stored in any order are still found. |

**Tests.** The three in `test/browser_resend_test.go`. Each failed before the fix.
