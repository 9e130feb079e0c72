# Bug 12: a delay taught nodes a wrong time

**Found by** the review at 2efa78f.

**How it showed.** Three builders of four restarted while their messages took 700 ms longer. They ended up 350 ms off and confirmed each other, and the nodes with right clocks were never ready again.

**Cause.** Over a path that is slow one way, a Beat allows a range with the right time at one end. That did not confirm a right clock, but did confirm the middle, which was
then learnt. Nothing could move a clock once it was confirmed.

**Fix.** A time is learnt, or an undisputed one given up for the wall clock's, only if the peers' whole ranges are within 150 ms of it. And a learnt time can be
unlearnt: peers may set a clock again once they dispute it, if the wall clock doesn't bear it out either.

**Tests.** `TestPeersThatAreSlowOneWayTeachNoTime`, `TestOnlyATimeThatTheWallClockHasLeftIsUnlearnt`, and `scenarios/regressions/a-delay-teaches-a-wrong-time.toml`.

**Cost.** A node whose clock really is wrong is not ready while its round trips are over 300 ms, unless that clock is mended.

**Attacked.** Someone who did not write it read the rules, and ran its scenario again. It held. No variant was run.
