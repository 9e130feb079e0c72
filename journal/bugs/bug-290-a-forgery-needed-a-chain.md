# Bug 290: the outside check crashed on a network with no chain (closed)

**Found by** the first run of the long tier, at 6ef1988. It was a fault of the tests, and none of a node.

The forgery of an inclusion that is not final took the first included item, and with no chain there is none. It now takes any calm item then.
