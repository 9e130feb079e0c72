# Bug 901: a delay hides an overload

**Found by** an independent test of the fixes for lateness and admission. 2a9c06a has it too.

**How it shows.** 15 relays are offered twice their rating of 300. Then all that 12 of them send takes 2 s longer, for 15 s.
On real processes 142% of the rating was accepted, and at least 147% at 2a9c06a. With no delay it kept within 125%. With 100 relays, simulated, it was 202%. Nothing expired.

**Cause.** Over slow links, news comes in bunches that are seconds apart. Between them a ledger took the silent origins for dead, saw no overload, and opened its gate. With 100 relays, some origins were not heard of for over 10 s.

**Fix.** `credit/delay.go`. While a third of a node's peers are heard late, only news ends an overload. Each origin counts as in its latest rows, and the level is at most that at which those add up to the rating.
Dead and cut-off peers are not heard at all, so their credit is taken over as before.

| simulated, the audit's first window over 125% | before | now |
| --- | --- | --- |
| the first case | 131% | none |
| 7 of the 15 are delayed | 125.5% | none |
| the delay comes before the overload | 143% | none |
| 100 relays | up to 202% | none |

**Tried first, and failed.** Six more ticks of patience with a silent origin left 129 to 132%. So did counting the gaps between an origin's rows as no demand.
Below a rating of 100 items/s the fix made refusals outlast an overload, in `basic` seeds 96231 and 96339. It does not apply there, and those ratings stay with bug 84.

**Cost.** Under a delay an overloaded network aims at 100% of its rating, and not 110%. An origin that dies or falls idle then keeps its credit for up to 54 ticks.
Peers that only feign slow links can make that 4 ticks, since the longer time also takes late rows from over a tenth of the origins. That is by reading: no attack of the lab does it.

This is no bound for bugs [83](bug-83-overload-with-a-long-tick.md) and [84](bug-84-over-the-rating.md), whose overloads are not yet known when they are accepted. Their scenarios still fail.

**Tests.** `a-delay-hides-an-overload` and `an-overload-begins-under-a-delay` in `scenarios/regressions`. Both failed before.
