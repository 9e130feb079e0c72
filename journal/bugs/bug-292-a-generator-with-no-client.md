# Bug 292: the race against GossipSub panicked (closed)

**Found by** the first run of the long tier, at 6ef1988. It was a fault of the tests, and none of a node.

The load generator gained a way to reach other machines' relays, and used it for its own too. That experiment gives it none. Its test needs real time, so the gate does not run it.
