# Bug 2167: a join that was not dealt within 130 s stopped `final`

**Found by** an independent test, on real processes.

**How it showed.** Five relays waited to join two, through one of those. The two were down when the amendment was decided, and came back 135 s later. Nothing was final again.

**Cause.** A deal did without its newcomers only up to the amendment's batch. After 130 s the builder went on to a later batch, which needed the newcomers. They waited for a relay, which waited for that deal.

**Fix.** A deal that fails does without every relay whose seat is not yet witnessed, whatever the batch's height.

We first dealt the batches up to the amendment, and counted those as dealt. That keeps the whole group for later batches, and failed: a builder shows no notice that is over 130 s old, so the relays heard nothing.

**Cost.** While an amendment is not witnessed and its newcomers are away, later batches count as dealt with half of the earlier group. Mending cuts them again once half of the whole group answer.

**Test.** `TestNewRelaysJoinThroughARelayThatWasAwayForOverAHorizon`. The case on real processes passes too.
