# Bug 370: one flooder passed for bundles

**Found by** `hostile.toml` on real processes, in the long tier at 4cefad0. A quarter of honest items were refused as `over_rating`, so 20,177 were accepted where 21,000 are asked. The simulator passed it.

**Cause.** With the higher ceiling, ledgers believed any segment that its origin's savings paid for, even during an overload.

**Fix.** No such leap is believed during an overload. [The trials](../the-ceiling.md#on-real-processes-one-flooder-still-passed-for-bundles) show that this is only part of a cure. That scenario on processes is its only test.
