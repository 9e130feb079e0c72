# Bug 230: a relay that is far from every builder gets no vouchers

**Found by** reading, when vouchers got their [second route](voucher-routes.md).

**How it shows.** A relay has no link to a builder, and nor has any of its 8 peers. Its items reach the builders through the mesh and are included,
and it gets its secrets. But each request for `replicated` ends `unconfirmed`, and the story says `replicated` only once the item is in a batch.
`TestARelayFarFromEveryBuilderGetsItsSecretsAndItsVouchers` is expected to fail.

It takes too few places at the builders. By calculation, with 40 builders for 4,000 relays it meets nobody while 32 are up, and about 0.5% of the relays when only 14 are.

**Cause.** Vouchers go one hop beyond a builder's feeds.

**Not tried.** Each relay with no builder could pick an uplink by distance, and list all that are behind it. No builder can check such a list.
If a feed may name 64 relays in place of 8, a hostile tenth has every builder ask for nearly all vouchers: about 5 MB/s, where it takes 1 today.
