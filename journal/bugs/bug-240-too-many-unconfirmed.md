# Bug 240: over 1% of requests can end unconfirmed (open)

**Found by** the audit, as soon as it judged [`replicated`](../two-acknowledgements.md). It costs only time: each such item is logged, and is carried.

**How it shows.** In the simulator, of the requests for `replicated` at relays that reached over a third of the builders, when the wait ended at 1.75 s. At 1.9 s the first row is 3.9% and 6.2%.

| trouble | scenario | unconfirmed |
| --- | --- | --- |
| a shortage of cores | `starved`, `starved-relays-go-on-accepting` | 5.9%, 9.8% |
| a relay whose links all censor, in a small network | `3-every-link-censors` | 2.0% |
| a delay of under a tick | `no-stand-in-under-a-delay` | 34% |
| every builder rolled back, so none can search yet | `seed-9500491-a-new-story-is-doubted` | 2.3% |
| a run so short that one request is over 1% | `seed-9012567-links-held-up` | 1.3% |

**Cause.** Promise 3 gives an item six ticks, and admission holds a shortage to that. A request ends before four, of which a healthy network uses about two and a half.
So any trouble that costs a tick shows here first, and in a network of under a hundred relays one victim is over 1%.

**The audit** fails such a run. `--known-bug 240:PERCENT` changes only the exit code, and only if the excess is of requests in repair, under a shortage or a delay, or whose items were late.

The excuse once had no cap. Each simulated file now has one about a fifth above what it showed. A search may meet the bug in 1.5 to 4% of its seeds, and met it in 11 of 600. A run on processes may have a tenth; that figure is not measured.

**Not mended by faster vouchers.** No timer is left on [their path](../closing-the-gap.md), and 20 files still show the bug, with aligned ticks too. In the shortages and delays the items themselves take longer than a request lasts.

**Two cases got worse, and their marks were widened in place of a fix.** Both are simulated, and every item is carried.

| file | before | now | cause |
| --- | --- | --- | --- |
| `an-overload-outruns-a-long-tick` | 1.2% | 3.6% | A starting relay waits for a quorum to date its start, which [bug 280](bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md) needs. |
| `seed-3020051-all-builders-shed` | passed, with no mark | 1 request of 78 | It began with aligned ticks. Every builder's messages take 400 ms there. Not traced. |

**Both now show none, and have no mark.**

- In the second, a restarted relay took its builder's phase and its late closing in one tick, which put a closing off by 325 ms. A closing now moves by a quarter of a tick at most.
- In the first, builders held their first word of the time until their pledges were due. They now send it with the next beat, which gave 2.6%. **The rest was the simulator's fault.** Such a relay has builders search for its items,
  but simulated builders kept batches only in runs with a restart, and so could answer no search. They now also keep them when the tick is long.

**Left to try.** In a shortage, a relay could steer its window by its vouchers, and refuse sooner.

**At full size,** [`sharded-faults` on real machines](../full-size-third-time.md) had 2.86% `unconfirmed`, all during repair. 4cefad0 had 0.75% on other machines. The rise is not traced.

**Mended: one slow builder held up the answers of restarted relays.** For 130 s after its start, a relay in a shard has builders search for each new item before it says `replicated`.
We printed each story as its request ended `unconfirmed`. All had enough vouchers, and waited only for that search. The gathering builder gave the slow one up to two ticks more each time, and the relay sent every other search to the slow builder itself.

These are percentages `unconfirmed`, simulated, in `regressions/a-slow-builder-holds-up-searches` and with a pause in place of its delay. Each second figure has another seed, and restarts a builder too.

| change | one builder paused | one delayed by 450 ms |
| --- | --- | --- |
| none | 0.65, 0.61 | 0.77, 0.70 |
| 1. The gatherer waits for no builder that is already late with an earlier search | 0.43, 0.33 | 0.77, 0.70 |
| 2. While a search is under way, the relay sends the next tick's to its other builder | 0.21, 0.24 | 0, 0 |
| 1 and 2, with the builders' turns as before | 0.07, 0 | 0.09, 0.21 |
| **1 and 2, and after a slow search one that ends at the first quorum** | 0.02, 0 | 0.02, 0 |
| The relay stays with a builder that answers in time | 0.38, 0.50 | 0.45, 0.50 |
| The gatherer waits only until its next tick | 0.40, 0.37 | 0.67, 0.30 |
| Every search ends at the first quorum | 0.31, 0.23 | 0, 0 |

Row 2's zeros were luck with the turns, as the next row shows. The last two rows would let quick liars spoil every search. A relay still sends one search a tick at most.
We did not answer `replicated` without the search, since [a relay catches up before it answers](bug-19-expired-of-an-included-item.md).

`sharded-faults` at a tenth of its size has no `unconfirmed` in the simulator, even before these changes. Real machines nearly always have a slow builder, so this may be the rise above. That is not measured.

**Mended: launches, and restarts in a halt.** At a full-size launch nearly every such request ended `unconfirmed` until the first batch, which came 16 to 26 s after the start [on real machines](../starved-machines.md#at-full-size).
A starting relay waits for a third's denials, and builders made none until they could rule out a higher batch. They now make [tentative ones](bug-575-a-restarted-relay-needs-a-quorum.md).
`TestAtALaunchReplicatedWaitsForNoBatch` fails without that. The simulated `4-halt-then-restart` was excused 52%, and now has 0.23% and no mark. No full-size launch was played again.

**Still open** are the shortages, delays and censors, in which the item itself reaches a third of the builders after the request has ended. `unconfirmed` is then the true answer, and only refusing sooner could avoid it.

**Refusing what has no time left** ([bug 545](bug-545-a-gateways-load-leaps.md)) does not cure those. Simulated, once each, `starved` went from 1.9% to 1.0%, `refusals-outlast-an-overload` from 5.2% to 4.1%, and `seed-9010151-refusals-outlast-an-overload` from 6.5% to 4.7%. The delays and censors hardly changed, since their items wait for no room.

**Cut, where the builders are short.** Relays now [refuse by what is delivered](../refusing-by-delivery.md). Simulated, an overload on thin lines went from 42% to 4.3%, and `short-lives-end-while-builders-are-behind` from 29% to 16%. Most of the rest is what a shortage's first seconds accept.

**At full size,** on real machines, `sharded-faults` had 0.12%. The two hostile runs had 12% and 2.2%, while builders [crashed](bug-1690-a-relays-column-crashes-a-builder.md) and [stood still](bug-1691-questions-about-orphans-stop-the-loop.md).
With 750 relays and the same 12 hostile builders of 40, the simulator has 0.05%, so the vouchers' routes are not the likely cause.
