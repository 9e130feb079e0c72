# Bug 1180: the example page paid twice for a double click on a resend

**Closed.** The tests are in `test/browser_repeat_test.go`, and run in Chromium.

## What happened

The page struck a payment from its books as soon as the payment ended. Whether a click on Send was a resend or a new payment thus depended on state that the user could not see.

- After a reload the page advised a resend. If the item was already final, the first half of a double click ended the payment at once, and the second half signed another.
- The advice stayed on the page after the resend had ended. Following it again paid again.
- If the relay failed at submission, the page never asked the builder for the fate. A paused relay left it silent for 30 s.

The page had paid twice before, as in [bug 1053](bug-1053-the-page-pays-twice.md). Each earlier fix closed a window in which the books were empty.

## The options

| option | why not |
| --- | --- |
| Disable Send for a second after a click | It closes one more window. A user who follows the stale advice still pays twice. |
| Keep an ended payment, and have Send resend its item | Nodes forget a fate after ten minutes, so the page would then be in doubt about a payment that it had seen end. |
| **Keep an included payment for good, with its height** | Chosen. Send can then never sign an equal payment. Only a button that names what it does can, and that button strikes one entry, once. |

The books grow by about 400 bytes for each different payment. When the browser has no room, the page fails before it sends anything.
With the old script, `TestAPageOnAnAllowedOriginRepeatsAPaymentOnlyByAnExplicitChoice` finds two payments signed where one is wanted.
