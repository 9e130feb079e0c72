# Review of backlogs and vouchers

An independent test of the changes for bugs [600](../bugs/bug-600-a-dead-relays-backlog-expires.md), [520](../bugs/bug-520-large-orphans-are-late.md) and [535](../bugs/bug-535-a-logged-item-is-overtaken.md). The last was only read and simulated.

**Found, and fixed:** [bug 702](../bugs/bug-702-a-have-of-no-seat.md), by which one builder could crash all the others.

**Held, on real processes,** one run each: 12,500 items in 25 s with two builders of four in reach, and the relays then killed. We played a cut, a halt, a cut in shards, and a cut whose relay lived.
All the items were in the first block after the fault. With the relays dead, the far builder had them within 1.4 s. A run that killed six relays of nine gave no verdict, since too few were left to witness a batch.

**The outside check** played 19 scripts, and the timetables `chain` and `shards` for safety alone. Two scripts broke by [bug 700](../bugs/bug-700-a-busy-relay-needs-a-quorum.md), and now have caps, from two runs each.
Four had no verdict on timing, as the cores were too busy: `long-cut-with-a-backlog`, `churn-shards`, `fates-in-shards` and `chained-with-after`. Most of the lightly loaded scripts that cut beside a removal, an old disk or a wrong clock were not played.

| changed check | verdict |
| --- | --- |
| `TestAnExcessSegmentsVoucherWaitsForAQuorum` | As strict. The case that it lost is bug 700's expected failure. |
| `TestPromise3EndsWithTheItemOrItsRelay` | Stricter. |
| The audit's attribution to bug 700 | Too wide: it excused a relay that had taken little, and hid bug 240's misses in the same run. Both are now judged. |
| Its nine caps | Each is close to the share that was seen, and all nine pass the stricter audit. They excuse no late, lost or expired item. |
| "covered late" in `builders-fall-behind-under-attack` | It had no cap. It now has 10, where 3 or 4 are seen. The two new open scenarios got caps too. |
| docs/guarantees.md | Not weakened: over a third of the builders still suffice for `replicated`, and the known issues list the miss. |

The verdict on [bug 560's argument](../bugs/bug-560-an-item-waits-for-one-out-of-reach.md) is on its page.
