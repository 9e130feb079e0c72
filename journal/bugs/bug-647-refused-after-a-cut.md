# Bug 647: refusals within the rating after a cut

**Found by** an independent inventory of the bugs, in six seeds of the simulator's `wide` family. It has not been shown on real processes.

**How it showed.** Each seed has one cut among 287 to 482 relays. In `wide` 96000003, simulated, 18 of 964 items got `over_rating` at 90% of the rating.

**Cause.** A ledger adds up each origin's latest news. After a cut that is each quiet origin's last segment, whichever tick it is from, so several ticks' items passed for one's.
For one tick the builders saw a demand of 83, where it was 45 and the rating 50.

**Fix.** If a quiet origin's segment is two ticks or more later than its last was, its items are spread over those ticks too. The builders now see 65, which chance allows, and nothing is refused. The other five seeds were not played again.

**Tests.** `TestTheBacklogOfQuietOriginsIsNoOverload`, and `scenarios/regressions/seed-96000003-refused-after-a-cut.toml`.

**Cost.** When a delay begins, an overload of origins with under five items a tick is underrated until their next segments come.
