# Bug 612: wallets believed another network's `never` (closed)

**Found** by an independent test of the clients, on real processes. With a relay of another network second in the list, and the first relay killed, both wallets said `never` of an included item.

**Cause.** They asked by ID and expiry, which name no network. [Bug 466](bug-466-the-fate-of-another-networks-item.md) had guarded only the form with a body, which no client used.

**Fix.** Each request for fates has the body of one item of each network in it, so a node of another network rejects all of it, even behind a balancer. The other IDs and expiries are read from their bodies, which gives the node just what the bodies would. A rejection or `pruned` leads to the next node. To a question with no body, `never` is told only if every node that answers says so. `tidewater fate` takes an item's bytes, and says what it could not check without them.

**Tests.** `TestAnotherNetworksNeverIsNotBelieved`, `TestOneNodesIgnoranceLeadsToTheNext` and their Python namesakes failed without the fix. In the first case both wallets now say that the fate is unknown.

**Cost.** Up to 1 KB for each request. After `pruned`, or `never` to an ID alone, every other node is asked, which takes 5 s for each silent one.

**Considered.** Sending every body would take 1 MB for 1,000 items, which no slow line uploads in time.
