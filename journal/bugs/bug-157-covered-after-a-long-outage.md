# Bug 157: after a long outage, expired items were called covered

**Found by** a tester of the core promises.

**How it showed.** All nodes were down for 140 s, and no client sent afterwards. For 11 minutes no block was made, and 19 long-expired stories said `covered`.

**Cause.** The nodes could not tell the outage from clocks that were all ahead, which is [bug 13](bug-13-all-clocks-ahead.md). So a relay took no story past its expiry, and told each as it stood.

**Fix.** A relay says 503 of a pending story that has expired by a clock which is in doubt. The wait for a block had been mended meanwhile where the builders' machines stay up, as they did in that run: they go by their uptime. Played again, that run had blocks at once, and every story ended.

**Tests.** `TestAfterALongOutageNoExpiredItemIsCalledCovered` failed before. `TestAnIdleChainGoesOnAfterALongOutageOfAllNodes` passes where the machines stay up.
Where they restart it is expected to fail, as part of bug 13: to go on would give batches a false date whenever all clocks wake ahead, with no client to show for it. The first new item starts the chain.

**Cost.** While all clocks are wrong alike, the stories of live items are 503 too.

**Attacked** by a tester who did not write it. On real processes all nodes were down for 140 s, four ways (killed; paused; killed with the builders' record of their boot deleted; relays back first), and no lookup or resend at a relay, nor lookup at a builder, called an expired item `covered`. With that record deleted the stories stayed 503 for the 49 s watched, which is bug 13.
