# Bug 221: asked for as documented, a shard's segment was denied, or another was given

**Found by** a tester of the clients, and by the checker of the promises.

**How it showed.** With two shards and no fault, `/v1/segments/TICK/ORIGIN` for an item of shard 1 gave 404, or shard 0's segment: 89 times of 89.

**Cause.** The server takes `TICK.SHARD/ORIGIN`, which only the Go client knew. The OpenAPI document had `tick` as an integer, so a generated client could not send it.

**Fix.** The document and [api.md](../../docs/api.md) give the form that the server takes. In a generated client `tick` is now a string.

**Test.** `TestTheDocumentAllowsTheNameOfASegmentOfAnyShard` fails without it.

**Attacked** by a tester who did not write it. With two shards, 150 items' segments were asked for as now documented, at their relay and at a builder, in one run. All 300 answers had the item.
