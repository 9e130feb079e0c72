# Bug 756: over HTTP/2, the Go client kept using a dead connection (closed)

**Found by** an independent test of the connectors.

**How it showed.** A firewall forgot a client's connections to nodes with TLS. `Follow` gave no event and no error for 300 s, and a wallet got no item in for 173 s. Over HTTP/1 they took 14 s and 6 s.

**Cause.** A request that times out ends only its stream. The connection stayed in the pool, and nothing checked it.

**Fix.** The default client pings a connection that has been silent for 5 s, and hangs up 10 s later. To close the connection at any timeout would have cut the other requests on it.

**Cost.** The default is now a copy of `http.DefaultClient`, so changes to that after the first `NewNode` don't reach it. A program that passes its own client must set the pings itself.

**Test.** `TestAFollowerLeavesAnHTTP2ConnectionThatHasGoneSilent`.
