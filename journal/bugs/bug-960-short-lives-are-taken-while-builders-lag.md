# Bug 960: relays took short-lived items while the builders were known to be behind (closed)

**Found by** a developer, in the simulator, while looking for a cap that would end the expiries of bugs [15](bug-15-a-backlog-is-no-flood.md), [73](bug-73-builders-behind-under-attack.md) and [76](bug-76-late-as-a-cut-heals.md). Every figure is simulated.

**How it showed.** Seven builders have lines of 6 Mbit/s. From 8 s into that shortage, a seventh of the items live 8 to 12 s. All were accepted, and with seeds 1 to 4, 81, 42, 58 and 20 expired.

**Cause.** A relay's window goes by its own builder's receipts and its peers' word. Neither shows that the other builders are behind.

**Fix.** `ingress/lag.go`. The builders lag if a segment lacks the vouchers of over a third for 7 ticks, counted from a block or a voucher that shows them to be in reach.
For the next 20 ticks the relay answers `relay_busy` to an item that would not outlive a shortage's 20 ticks and two blocks. Then none expired with those seeds. At 73a4f2b, 5 expire with seed 4, and 2 with seed 7 (bug 73).
A network that keeps promise 3 shows no lag, and it takes two thirds of the builders to feign one. A cut should show none, but can: see [bug 962](bug-962-a-cut-passes-for-a-lag.md).

A block that took the oldest segment also wiped the signs, so a relay could wait for 12 s amid blocks and see no lag. It now keeps them: see [the time to final](../time-to-final.md#news-at-once), and `TestALagShowsThoughBlocksKeepTakingTheOldestSegments`.

**A lag still showed late.** Counted from the first block after a segment left, it took a wait of 10 to 16 ticks, by the luck of the blocks. In the scenario, relays saw the lag 6 to 12 s after it began, and some took short lives until then.
A tick between two tries, with no builder heard, also wiped the signs. Now that tick keeps them, and the wait before a sign counts too, back to the last hint of a cut: a link to a relay that stopped working, or 7 ticks with no sign.
With blocks over 7 ticks apart that gains little, and the older rule is left.

| | seeds 1 to 24: those in which items expire; items | 60 runs with cuts of 1.5 to 6 s: those that refuse short lives |
| --- | --- | --- |
| before | 3; 4 | 1 |
| only 7 ticks with no sign are a hint (seeds 1 to 12) | 0; 0 | 2 |
| **a broken link is a hint too** | 1; 1 | 1, the same as before |

The tests are `TestAWaitCountsWholeUnlessSomethingSuggestsACut` and `TestATickWithNoBuilderLosesNoSignButAnOutageDoes`. Seed 23 loses one item before and after, which is not traced.
At first the signs outlived any time with no builder. A builder's return from a power cut then passed for a lag, in 15 of 16 seeds of `seed-8269-gate-too-wide`. They are now wiped after 2.4 ticks, and all 16 pass.

**Tried first, and failed.** Counting from when the segment left refused items that were owed acceptance, in six of the regressions. Counting only while vouchers kept coming hardly ever refused, and 75 and 59 expired.

**Cost.** Nearly all short-lived items are refused during a lag: about 600, to save those 20 to 81. With blocks of 10 s, a short life is one under 30 s.

**What it does not do.** It can't reach what is accepted before a lag shows. And a relay that is offered only short lives has nothing to measure by, so it accepts again after the 20 ticks.
With only such items for 40 s, 219 and 286 expired where 584 and 289 had, and 54% were refused. Nor does it guard longer lives against a lag of over 20 ticks. Those losses stay with bug 73.

**Tests.** `short-lives-come-while-builders-lag`, [since replaced](../refusing-by-delivery.md#a-test-that-asked-for-the-opposite), which failed before, and `TestOnlyAWaitWithTheBuildersInReachIsALag`.
