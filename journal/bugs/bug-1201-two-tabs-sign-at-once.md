# Bug 1201: two tabs of the example page signed one payment at once

**Closed.** The test is `TestAPageOnAnAllowedOriginSignsNothingThatAnotherPageSignsAtTheSameMoment`, in Chromium.

## What happened

A user clicks Send while the relay is paused, and tries the same payment in a second tab. When the relay wakes, both tabs hear from it at once.
Each looked in localStorage for the other's payment, but Chromium shows one tab's writes to another a moment late. So both signed, and both items were included.

Earlier tests used a frame for the second page. A frame shares its parent's localStorage with no delay.

## The fix

A new payment first goes into IndexedDB, in one transaction that looks for an earlier entry. The tab that loses takes up the winner's items.
A Web Lock was not tried: the tab that gets it second could still read a stale localStorage.

With a real relay and clicks 0.7 s apart, 4 runs of 8 paid twice before the fix, and none of 8 after it.
