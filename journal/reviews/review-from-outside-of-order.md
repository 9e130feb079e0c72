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

## What was played before the last change

All are real processes, with 3 to 10 relays, at commits from ef64ed2b to a77c3d92. Every script was played but `ten-minutes`: 122 in all, most with the fresh seed 687600.
The cores were 60 to 99% busy, and in many runs the checker stood still for over half of the time. So the records judge safety, and **say little of deadlines**.

**None showed a loss or a wrong answer within the fault model.** They have over 100,000 fates, and as many items whose order was judged. They found three bugs that cost only time:
[575](../bugs/bug-575-a-restarted-relay-needs-a-quorum.md) and [577](../bugs/bug-577-a-copy-of-what-is-just-decided.md), which are why `chained-with-after` missed row 23, and [576](../bugs/bug-576-a-second-copy-of-a-lost-item.md).
The halt in `fates-in-churn` is [bug 55](../bugs/bug-55-a-builder-in-doubt-waits.md). Both scripts with a lost batch keep row 14 again.

These failed too. No mark was added or widened for them, so each can fail again.

| script | what broke | what else is known |
| --- | --- | --- |
| `paying-gets-in` | 130% of the rating was accepted, and 2 of 111 best payers were refused. | The checker had stalled for 4 s. With 0.4 s of stalls it was 111% and none, and at e9d4227 113% and none. |
| `rating-is-raised` | 132% of a rating of 100, with 24 s of stalls. | Two quieter runs had 112% and 115%. That fits bug 84. |
| `all-suspended` | Row 3: three owners' seals are dated 30 s early. | They were made during the launch, while the script has every clock 30 s behind, which is beyond the fault model. It fails so on idle cores, and at e9d4227. |
| `restart-beside-vacant-seats` | It could not begin, since the rig waited for vacant seats. | With the rig mended, 14 requests end `unconfirmed` in the 5 s after the only builder returns. Bug 240's mark allows 4. |
| `churn-disks` | Row 41: a halt of 18.5 s. | Builders in doubt were waiting, which is bug 55. |
| `all-wake-ahead` | Row 14: 18 stories said `replicated` late. | Bug 241's mark allows 3. Not traced. |
| `two-builders-rolled-back` | Row 20: one late answer. | Not traced. |
| `a-slow-survivor`, `one-witness-wiped`, `wiped-witness-first`, `exit-queue-in-churn`, `power-as-votes-fly` | Row 33: stories ended late, or not by the run's end. | The checker had stalled for 70 to 234 s, for which that judge allows nothing. No control was run. |
| `clients-clocks-behind`, `too-few-builders`, `shortest-lives-2s`, `seals-on-a-full-disk`, `twins-beside-rivals` | A deadline, on starved cores. | Each held when it was played again on quieter ones. |

In the two scripts with a lost batch, 10 to 17% of the requests for `replicated` end `unconfirmed`, and about as many at e9d4227. Busy cores withheld that verdict. On idle ones it is over bug 240's 5%.

## After the last change

At 8a60a6c6, with seed 189593, 31 parts ran at once on cores that were 100% busy. The checker stood still for 32 to 204 s in each script, so **no deadline has a verdict.**
Fourteen held, among them the upgrades from dc2b026 and e9d4227, and dc2b026's documents. Nine got no verdict. Eight failed, and so did two timetables that followed. None was played again.

| part | what broke | what the record shows |
| --- | --- | --- |
| `only-tags-are-left` | Row 65: one `never` of an included item. | Every copy of its batch was lost, and the client stated an expiry 70 s too late. The answer is true of that ID with that expiry, but the row says that a wrong expiry hides no item. |
| both scripts with a lost batch | Row 66: seven `unseen` of items that were final. | The documents promise 503. Busy cores withheld the verdict, but can't explain it. Not traced. |
| `bundles-and-power` | Row 16: a builder ended by itself. | It was started while its syncs failed, and exited with that error. |
| `hostile`, `roster`, `builders-rebuilt`, `builders-disks` | Row 18: malformed beats. | The checker did not know a beat's new flag for a starved builder. It now does, but no run has shown that. |
| `builders-disks` | Row 4 could not be judged for 17 items of a lost batch, since no story names it for them. | Probably relays used to name it by their tags. Not traced. |
| `paying-gets-in`, `the-best-quarter-gets-in` | In the first, 149% of the rating was accepted, and only 24 of 122 items with the suggested fee. In the second, 5.7% of the best quarter was refused. | The checker had stalled for over 36 s. Both had held on quieter cores, at earlier commits. |
| `two-builders-lie`, `twins-beside-rivals` | No result. | The first timed out, and in the second a twin accepted nothing. |
