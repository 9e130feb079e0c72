# The outside check of order after `replicated`, fates by quorum and twins

Someone who wrote none of the code listed what the requirements and the rewritten documents promise, and compared that with [the numbered promises](../../conformance/PROMISES.md).
They then recorded what clients were told while real processes failed, and judged the records.

## Checks that were weaker than their promise, or stale

| row | what was wrong | now |
| --- | --- | --- |
| 65 | `never` passed for an item that had yet to expire, if no batch happened to include it. `included` passed with an expiry of 0, which only a tag gave. | Both judges refuse both. |
| 66 | No script judged it, so a node could have said 503 to every call. | Scripts judge it as timetables do. |
| 72 | Only `logged` was asked for, only each bundle's last item was judged, and no named item was short-lived. | `in-order-at-both-levels` has all three. |
| 75 | The scripts' judge demanded order after `logged`, which is no longer promised under faults. It ran in only a few scripts, and left out an earlier item that was sent twice. | It has the row's present wording, which is **less than it demanded**, and runs in every script. |
| 76 | The clients who paid most were 2% of the load, not a quarter. The 90% of the best fees was not judged. | `the-best-quarter-gets-in` judges both. |
| 78, new | Nothing compared the heights of one bundle's items. | Every script with bundles does. |
| 79, new | Any answer to `after=` passed, a false `order_broken` too. | Each answer is judged, and a refused submission must leave no trace. |

The scripts' judges had no forgeries. Those of 65, 66, 72, 75, 78 and 79 now have ten, and 76 has one.

**Still weaker than promised.** No client asks for a fate by body or by ID alone, ten minutes after its end, or 1,000 times a second. A fate's evidence may be 503, and only its head is compared.
No subscriber uses a filter or stalls. Nobody tries to lower the rating. No hostile relay bids in a fee market. One hostile relay can't fill a builder's room for twins, so only Go tests show that room.
A starting builder's new wait for the other builders has no row of its own: 14 and 15 judge it.
