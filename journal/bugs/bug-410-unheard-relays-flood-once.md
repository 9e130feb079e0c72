# Bug 410: relays that were never heard can flood a builder (open)

**Found** while [floods were held to their credit](../builders-under-siege.md). It costs only time.

**How it shows.** A builder limits an origin's arrears by that origin's past load. It knows no past of an origin that it has never heard, and must still take
the backlog of a side that has been cut off since the builder started. So relays that stay idle, and then fill their old rows, can empty the store of arrears: 625,000 items, or 200 MB.
So can a whole hostile tenth that has been heard, with segments small enough for each one's part. The store then fills only at the silent origins' usual load.

In the simulator at full size, such a burst brought a builder 28 MB/s of exports for 5 s, and filled one or two builders' uplinks. That was before wants expired by row.

**Test.** `TestRelaysThatWereNeverHeardCannotFloodABuilder` is expected to fail.

**Not built.** Unheard origins could share only the sum of their equal parts. By calculation the test's 64 relays would then have 180,000 items. But a whole tenth would still empty the store, and a gateway that was cut off when the builder started would lose its backlog.

**Left to try.** To learn origins' loads from the chain's batches, which every builder has. To believe no unheard origin while a quorum of builders is linked and nearly all relays' pledges come.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. One fix is ruled out by a calculation, and two are untried, so nothing shows that none is possible. Nor is it shown that the bug costs only time: an item expires if a flood outlasts it.

**An attempt.** An origin that was never heard was believed only as far as an idle one: its lump, and twice its equal part for 120 s. The test's flood still passed 200,000 items, so it was not kept.

**Neither way that is left can end it,** by reasoning. Take 64 relays that have been idle, and are then out of reach for 25 s. In one run they are honest and cut off, and clients send them the whole rating, of which they must accept 90%. In the other they are hostile, and only keep silent.
They send the same bytes in both, are in no batch, and give no pledges. Promise 3 owes the first run's 450,000 items to every builder within six ticks. So only a builder that takes such a burst without delaying other items would do, which is [bug 15](bug-15-a-backlog-is-no-flood.md).
