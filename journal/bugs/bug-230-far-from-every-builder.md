# Bug 230: a relay that is far from every builder gets no vouchers (fixed)

**Found by** reading, when vouchers got their [second route](../voucher-routes.md).

**How it shows.** A relay has no link to a builder, and nor has any of its 8 peers. Its items reach the builders through the mesh and are included,
and it gets its secrets. But each request for `replicated` ends `unconfirmed`, and the story says `replicated` only once the item is in a batch.
`TestARelayFarFromEveryBuilderGetsItsSecretsAndItsVouchers` shows it.

It takes too few places at the builders. By calculation, with 40 builders for 4,000 relays it meets nobody while 32 are up, and about 0.5% of the relays when only 14 are.

**Cause.** Vouchers go one hop beyond a builder's feeds.

**Fix.** They go one link further, where that is needed. A relay with no builder names itself to its peers until a feed brings its vouchers. A peer with no builder names it to its own peers, and a feed among those lists it as a route.
No builder can check such a list, so a feed may name 32 relays in place of 8. A hostile tenth then adds about two fifths to a builder's vouchers, by arithmetic.

**What is left.** A relay with no feed within two links still gets none. There are about 50 relays within two links, and with 14 builders up 45% have a builder, so only a cut that picks them out does that.

**Not tried.** An uplink by distance, for any number of links. Liars would draw every route to themselves.
