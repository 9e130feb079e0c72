# Bug 629: the live page said false things after kills (closed)

**Found by** an independent test of the pages, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| "Expired 108", of included items, after relays were down for 100 s. | Any story that was not `included` 10 s after its expiry counted as expired. | An item ends only by a builder's final fate. |
| "Did not accept the item", of an included one. | Every error was taken for a refusal. | Only a relay's own refusal is, or a connection that was never made. Otherwise the page shows the ID, and follows it. |
| "Included: not yet", for good. | The page asked only the item's relay, for 120 s. | It also asks a builder for the fate, with no limit. |
| Builders that were restarted by hand stayed "down", and the chain "halted". | The page went by its own child processes. | A node that answers is up. A click to kill it says why the page can't. |
| "No running node knows such an item or sender", of a pending item's sender, or while nodes were down. | The pool was not searched, a 503 was shown as a 404, and the search never ran again. | It searches the pool, denies only what a builder has looked for, and asks again until it has a final story. |
| With another devnet at the same address, the script crashed. | It kept the first network's picture. | It reloads when the network's ID changes. |

A batch's link now leads to a builder that is ready, old waits leave the "last minute" even while no new ones come, and a lone relay is no longer drawn on top of its builder.

**Cost.** One call for a fate each second, for each of the page's items that is on its way, in place of one for its story.

**Tests.** The four in `internal/lab/live/live_test.go`.
