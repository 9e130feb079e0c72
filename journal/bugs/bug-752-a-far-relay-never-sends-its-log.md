# Bug 752: a relay that restarted on a slow line never sent its log

**Found by** an independent test of the core, on real processes.

**How it showed.** A relay whose lines took 500 ms each way logged ten items, and was killed and restarted. All ten expired.

**Cause.** No segment was named until the clock was confirmed, which takes messages of under 450 ms. A running relay stays confirmed, so it accepted what its next life could not send.

**Fix.** Slow peers still bound the clock's error. After 7 s, the relay takes the bound that half of them give, and names a row that has begun by the earliest time that it can be, and that is after its start by the latest.
So neither an earlier life nor a later one has that name. The clock stays unconfirmed: the relay accepts nothing, and drops nothing.

The test showed the same loss if the clock is wrong at the restart, since slow peers teach no time. A relay with items in its log now guesses a time that a third of the builders allow. The guess has the standing of a wall clock.

A builder made the same mistake: it read its replicas back only by a confirmed clock. A bounded one now does. `TestABuilderThatRestartsFarAwayPassesItsReplicasOn` shows it.

**Tests.** `TestARelayThatRestartsFarAwaySendsItsLogUnderANameOfThisLife`, with errors that the delay hides and errors of an hour, and `TestOneBuilderOfFourCannotSetAFarRelaysClock`. On real processes, the first case now loses none.

**Cost.** None where clocks are confirmed. The log's items wait 7 s, so that every usual way to a confirmed time comes first.
