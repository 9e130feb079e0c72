# Bug 149: relays that restarted together waited for vacant seats

**Found by** a tester of the operator's tools.

**How it showed.** Four relays with 16 spare seats were killed under load, and started with no builder. After 25 s each still said that its peers had not confirmed its clock.

**Cause.** A relay with items in its log wants to hear half of its usual peers, and counted those by the seats of its shard.

**Fix.** It counts the seats that are taken, at no cost.

**Test.** `TestRelaysThatRestartTogetherWaitForNoVacantSeat` fails without it.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows, in four restarts.
