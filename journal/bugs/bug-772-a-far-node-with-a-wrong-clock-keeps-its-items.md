# Bug 772: a node that restarted far away with a wrong clock passed nothing on

**Found by** an independent test of the fix of [bug 752](bug-752-a-far-relay-never-sends-its-log.md). On real processes, built with the conformance rig's settable clock.

**How it showed.** A relay folded ten `logged` items in a cut. It restarted 500 ms from its peers, with its clock an hour fast or slow, and all ten expired. With a right clock, or a quick line, none did.
A builder that restarted likewise never passed on the last reachable copy of a `replicated` item.

**Cause.** Slow peers teach no time. Only a relay with unfolded items guessed one, so a checkpoint's segments and a builder's replicas stayed on the disk.

**Fix.** Every node whose clock is still unconfirmed after 7 s may guess. A builder needs as many peers for that as could teach it the time.

**Tests.** `TestAFarRelayWithAWrongClockSendsWhatItHadFolded` and `TestAFarBuilderWithAWrongClockPassesItsReplicasOn`. The real cases now lose nothing.

**Cost.** None found. A guess must still be confirmed before anything is accepted, sealed or dropped by it.
