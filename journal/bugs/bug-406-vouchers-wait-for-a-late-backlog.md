# Bug 406: vouchers wait for a late backlog (fixed)

**Caused by** the mend of a loss: a builder now [vouches for a segment only after those that it links to](../order.md).

**How it shows.** `scenarios/open/the-oldest-of-a-late-backlog.toml` is expected to fail. Two relays bring 58,000 items over round trips of 330 ms after a cut, and those are late ([bug 15](bug-15-a-backlog-is-no-flood.md)).
Of the requests for `replicated` in the 2 s after the heal, 61% end `unconfirmed`, where 5% did. About 4,500 stories say `replicated` late. Nothing expires. That is one simulated run; no other of 170 scenarios turned red.

| way out | verdict, by reasoning |
| --- | --- |
| Fetch a needed predecessor first | It would help the backlog's own stories. But a new segment needs all of the backlog, which takes over 3 s, and its client waits for 2. |
| Vouch while the predecessor is being fetched | The relay can die in those seconds, which is the loss again. |
| Make no link to a backlog | Order would fail after every long cut. |
| Deliver the backlog within 2 s | The real cure, and bug 15's. |

**It also shows when builders restart.** On real processes, `restored-builders` now has 3 or 4 of about 165 requests `unconfirmed` in most runs, where the bound is 1%. So `.ci/run restored` fails, and no mark excuses that.
The first guess was the quorum that denials now need, but a build that took a third showed it in two runs of three. A bisection found it in 1 of 3 runs at bb78b1e, which is this rule, in 2 of 3 at the next commit, and in none of 30 before.
It may be why `sharded-faults` has four times the `unconfirmed` that it had; that is not tested.

**The fix** was the third row, whose verdict was wrong for a client that waits for `replicated`: [a segment links only to replicated ones](../order.md#links-only-to-replicated-segments). Builders still vouch in the order of the links, but no link leads into a backlog.
The scenario is back at 5.0% `unconfirmed` with no late story, and has its old mark again.

**A wrong guess.** `seed-5300571-late-after-a-cut` was blamed on this bug too. It has no chain, and so no links.
