# Bug 775: one builder of two or three could set a far relay's right clock

**Found by** an independent test of the fix of [bug 752](bug-752-a-far-relay-never-sends-its-log.md), which caused it. In virtual time: it was not tried on real processes.

**How it showed.** One builder of two was sure of a wrong time. A relay that restarted on a slow line took that time, against all its other peers, and never delivered the item in its log. Among three builders its clock went back and forth.

**Cause.** A guess took a third of the builders, which is then one. None of so few is hostile, but one's clock may be wrong.

**Fix.** One of several builders is enough only if most of the relay's sure peers deny its clock.

**Test.** `TestOneBuilderOfTwoCannotSetAFarRelaysClock`.

**Cost.** None found.
