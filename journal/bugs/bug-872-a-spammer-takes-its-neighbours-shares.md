# Bug 872: a spammer took the shares of the other clients in its network (closed)

**Found by** an independent check of clients' records, on real processes.

**How it showed.** Beside one spammer in their /16, and one client outside it, two modest clients had 58 to 72% of their items refused.

**Cause.** Once a network was above its share, all its hosts raced alike for the room beyond the reserve.

**Fix.** A host that is within its share among its own neighbours may also use half of the reserve.

**Cost.** A spammer with several addresses in one network can reach that half too.

**Test.** `TestASpammerTakesNoShareOfItsNeighbours`.
