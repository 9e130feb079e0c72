# Bug 2360: the pieces of relays that were just retired are out of reach

**Open. Found by** an independent test, on real processes. f4aad09f has it too.

**How it shows.** Five relays of seven are retired, and keep running on their disks. Two seconds later every builder loses its disk. The older final batches then get 503, though all seven relays have their pieces.
Two runs lost 5 of 19 and 7 of 27 batches, and one on f4aad09f lost 3 of 18. With the disks lost after the recut, none of 19 was lost.

**Cause.** `Withdraw`, `Survey` and `InReach` ask only today's group, and builders hang up on a key that has left. Until mending has cut a batch anew, it has only its old pieces, and the relays that stay have too few of those.
[Bug 1220](bug-1220-pieces-leave-with-their-relays.md) names this window as a cost. Mending cut about five small batches a second, so ten minutes of 500 ms blocks would leave about four minutes (extrapolated).

**The cure to try.** Let a builder withdraw from retired relays for as long as they keep pieces. Or hold back a retirement that breaks the old cut until the recut is done. Neither has been tried.

**Test.** `TestABatchComesBackFromRelaysThatWereJustRetired`, which is expected to fail. It covers the dealer, and not the connections. The second cure would need a test of the roster in its place.
