# Bug 628: the browser's wallet paid twice, told one payment's end as another's, and hung (closed)

**Found by** an independent test of the pages, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| The relay died before it answered. The page said that sending again was safe. After a reload, that paid a second time. | What had been signed was only in memory. | The items are written to the browser's storage before any is sent, and stay until they have ended. A reload, or another tab, sends those again. |
| "It is included" of one payment came just after the click for another, which was never signed. | No line named its payment, and "it may be included" was said if any payment was open. | Each line names its payment. A payment that no relay can have gets "Nothing was paid". |
| With its relay killed, the page said "It is covered" for ever. | It asked for the fate only once the browser gave the stream up, and then asked the same relay. | At the stream's first error, or after 10 s, it also asks the relay and the builder. |

Two more mistakes were beside these. The page asked for a fate by ID, so a node of another network could say `never`; it now sends the item. And `expired` for a bundle made it forget every item, though only one may have expired; it now follows each.

**Cost.** A payment whose end no node can tell stays in the books, so the page offers to forget it, with a warning. With no chain that is every payment, where a reload used to do.

**Tests.** `TestAPageOnAnAllowedOriginPaysOnceThroughAReload` and `TestAPageOnAnAllowedOriginTellsEachPaymentsOwnEndWhenItsRelayDies`, in Chromium, on real nodes.
