# Bug 206: the example page paid twice for a click that waited

**Found by** a tester of the clients.

**How it showed.** Seven clicks while a payment was pending had two items included, in 3 runs of 3. Six paid once.

**Cause.** A click asked for the relay's status before it looked for the payment among those that are unsettled. Six streams take all of a browser's connections to a relay, so the seventh click had its answer only when the payment had ended, and was forgotten.

**Fix.** A click finds or notes its payment before it waits for anything. The cost is that the page can't send the same payment on a second network until it has ended on the first, and that a click at another relay waits while the first relay hangs.

**Test.** `TestAPageOnAnAllowedOriginPaysOnceForAClickThatWaitsUntilTheEnd` fails without it. In the first case, ten clicks now paid once.

**Attacked** by a tester who did not write it. In a real browser, eight clicks during a halt paid once. With the first relay paused and a second click at another, the old page paid twice and the new one once, in one run each. The new page said nothing, and did not use the other relay, until the first answered.
