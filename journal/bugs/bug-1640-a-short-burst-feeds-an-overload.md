# Bug 1640: a short burst became a long overload

**Found by** the first run of `sharded-1s-faults` on 160 machines, at bd8b7124. The load is the rating, and a third of the relays are dead from 15 s to 37 s. Live relays refused 23% of the items, with 253,422 answers `over_rating`.

**Cause.** The refusals began when the relays *came back*. A wallet knows three relays, so one wallet in 27 had none, and its items waited. They all came within 2 s of the return.
This is one builder's budget in the simulator, with 500 relays in 4 shards at 2,500 items/s. Amounts are in ticks of the rating.

| row, from the return | offered, before | accepted, before | accepted, now |
| --- | --- | --- | --- |
| 15 s to 38 s | 0.96 | 0.96 | 0.96 |
| the burst's first three rows | 2.0, 1.8, 1.3 | 2.2, 1.8, 1.2 | 2.2, 1.8, 1.2 |
| the next five | 1.8, 2.2, 2.5, 2.8, 3.0 | 0.84, 0.74, 0.72, 0.84, 0.92 | 1.05, 1.08, 1.05, 1.00, 1.00 |
| 11 s more | from 3.3 down to 1.2 | 1.1 to 1.0 | 1.0 |

The level came when the burst was over, and refused the ordinary load to repay it. Each refused item was then offered to three relays about every 1.25 s, and that backlog drained by a tenth of the rating at most.

**The missing invariant.** No level is set for a burst that promise 5 has room for.

**Fix.** `credit/burst.go`. After a window of full load within the rating, a calm lasts for an overload's first 5 s, while the debt and two more ticks of the demand fit in the leeway. No relay's word counts for more than before.

| simulated, valid items refused | before | now |
| --- | --- | --- |
| 500 relays | 16.8% | none |
| 48 relays, seeds 1 to 3 | 11 to 17% | none |
| 1,000 relays on 40 slow machines | not run | 0.05%, and none `over_rating` |

**Tried first, and failed.**

- Absorbing any burst in a calm let in 158% in `an-overload-begins-under-a-delay`, where the debt is heard of late. It also changed the start of overloads of bundles, and `an-overload-of-bundles` fell to 85%.
- Asking for only six rows within the rating took 105% for a rated load by chance. Then 17 of 20 runs like [bug 1642](bug-1642-crests-on-a-slight-overload.md)'s passed 125%, against 8 before. With the whole window it is the same 8, by the same amounts.

**Wrong guess.** *The dead relays' shares still count.* They don't: while the relays were dead, the others took their load with no level.

**What is left.**

- A burst of more than the leeway, 1.5 s of the rating, is an overload, and resends prolong it: [bug 1641](bug-1641-resends-outlast-an-overload.md). This one used about two thirds of the leeway, so an outage that is half as long again would reach it.
- The scenario still misses its p99s. The wallets with no live relay have 1.3% of all items, and no gate can help them. With five relays for each wallet, the simulated wait's p99 was 1.7 ticks, and not 19.
  The simulated `final` stayed at 20 s then, since a simulated wallet asks only the relay that took its item, dead or not.

**A false alarm on the way.** The simulator said that a relay forgot an item. The relay had answered a repeat as `included` by the builders' word, and so had no story of its own.
The simulator looked only among the relay's own stories. For such a request it now asks as a client does, and the relay says `included`.

**Tests.** `waiting-wallets-return-with-their-relays` in `scenarios/regressions`, and `TestOnlyABurstThatThePromiseHasRoomForSetsNoLevel`. Both fail without the fix.
