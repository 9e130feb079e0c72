# Bug 291: the outside check sent a valid Beat as an offence (closed)

**Found by** the first run of the long tier, at 6ef1988. It was a fault of the tests, and none of a node.

A Beat gained a field, and the hand-made one did not. So the Beat with a byte too many was valid, and `hostile-shards` blamed the relay that put up with it. The flood of Beats was of malformed ones, and so tested nothing.
