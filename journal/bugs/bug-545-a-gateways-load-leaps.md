# Bug 545: items end `unconfirmed` when a gateway's load leaps (open in part)

**Found** when [bug 430](bug-430-a-restarted-gateway-lacks-credit.md) was fixed, and its scenario still failed by what happens in its first 3 s.

A relay's savings pay for about 2,000 items, and its credit rises about four ticks after others hear of its demand. So a load that leaps from nothing to 3,800 items a second
waits in the lobby. In the simulator 3,000 items were refused, and 1,559 were taken too late to be replicated within 2 s. All of those were carried and included.
A gateway that restarts with an empty log is in the same position, since only a segment can declare demand.

**Fix of the `unconfirmed` answers.** We printed each: all had waited 750 to 1,250 ms in the lobby. The missing rule was that a relay takes no request which it has no time left to answer.
A request for `replicated` now leaves the lobby, refused, once it has less time left than vouchers have lately taken, or than 2.5 ticks if they took longer. Its room goes to a younger one.

| simulated, seeds 1 to 4 | before | after |
| --- | --- | --- |
| `unconfirmed`, in percent | 6.4, 1.6, 3.3, 1.1 | 0, 0, 0, 0 |
| thousands of items logged | 53.9, 49.9, 55.1, 53.1 | 52.6, 50.1, 54.0, 52.9 |

**Cost.** Such an item is refused, where it was carried. A fixed wait of 650 ms did as well here, but two scenarios with overloads of bundles then failed, since bundles need the wait to save up credit.

**More slack.** The segments of a leap grow, so vouchers take longer than they lately have. One simulated run left 447 items `unconfirmed` that had missed by 40 ms. An item that waits for credit now needs an eighth more time left, and that run has 16.

**Waits that have not ended count too.** In `a-gateway-returns-among-hostile-builders` the restarted gateway took three bundles after they had waited 1.0 s for credit, and 792 items ended `unconfirmed`.
It had timed only its first few answers, while other requests had by then waited longer. Now an item that waits for credit goes by those requests too, and that run has none (simulated).
We first had every waiting item go by them. For starved relays that gained little: over ten seeds of `refusals-outlast-an-overload`, 4.0% `unconfirmed` for 4.2%, and 33.5% refused for 32.9%. It also hid bug 85 with that file's own seed, and cured nothing of it. The test is `TestAnItemIsNotTakenWithLessTimeLeftThanOthersHaveWaitedForVouchers`.

**Tests.** `scenarios/regressions/a-gateway-restarts.toml` fails without the fix.

**Still open** are the refusals, which that scenario doesn't count, since they come in its first 10 s. `scenarios/open/a-gateways-load-leaps.toml` has the leap later, and is expected to fail:
18% of the items in its first 6 s get no success, with the fix or without. Builders could lend for a leap, and tell each other so. That was not built. [Several seats](../gateways.md#one-seat-or-four) avoid it, since each has savings of its own.
