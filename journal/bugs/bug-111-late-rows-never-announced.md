# Bug 111: with many shards, rows that came late were never announced

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** The review suspected it, and a test of one builder with 64 shards of 250 relays confirmed it: a row that came when over 8 ticks old was in no Have, so no other builder asked for it.

**Cause.** Older rows had a third of the Have's budget, less what the fresh ones had taken. With that many shards the fresh ones took over a third in every tick.

**Fix.** Older rows have a twelfth of the budget beyond what the fresh ones took, within the two thirds that all news may have.

**Test.** `TestALateRowIsAnnouncedThoughEveryTickHasTheFreshRowsOfManyShards` fails without it. No network of that size was run.

**Cost.** Up to 333 more bytes in a Have with shards, and 2,666 in one mesh, in a tick whose fresh rows take over a quarter of the budget.

**Attacked.** Someone who did not write it read it, and broke nothing. Older rows still wait in a tick whose fresh ones take the whole two thirds.
