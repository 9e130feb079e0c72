# Bug 701: with a slow prover and many builders, an item can miss its two blocks

**Found by** the simulator, in a search for a case of [bug 535](bug-535-a-logged-item-is-overtaken.md). It showed before that bug's fix too.

**How it shows.** With no fault, 128 relays in 16 shards, 32 builders and the prover `rated*4`, 18 of about 7,200 items miss the second block that owes them. Every builder had them within three ticks, and none expired.

**The likely cause,** by reading; we traced no item. A proposal has room for fewer proofs than there are shards and exports. It takes those that add the most, and each peer's oldest in turn. Nothing prefers a segment that the last block owed too.

**Tried, and not kept.** A proposal gave its turns first to the peers with the oldest unfolded proofs. With seeds 1 to 3, the items that missed went from 18, 9 and 1 to 3, 1 and 8. That is no cure, and hostile peers could then have every turn.

**Left to try.** Give some of a proposal's inputs to such segments first. Hostile relays can fill old rows with segments under a proof each, so the origins must share those inputs. More inputs were tried for [bug 15](bug-15-a-backlog-is-no-flood.md), and made blocks late.

**Traced, and tried again,** in the simulator. A proposal has 16 inputs, and under load leaves about a fifth of its ripe segments out of reach.
We gave the turns of every fold, the aggregate's too, first to peers with a segment that the last block owed. With seed 1, 8 items missed their two blocks in place of 18, and 4 overtook.
With every input given to such segments, 93 missed and 11 overtook. Neither was kept: the builder folds too little in all, whatever the order.

**Since** relays [keep their hop to another builder](../a-second-way.md) and cells are asked of two builders, the first seed no longer shows it, by chance. That seed is a regression, and the open file has another that does.

**Fix.** The earlier tries changed the order of a fixed number of inputs, and the number was what was wrong. Rows that the last block owed now get as many inputs as half of the first round's timeout has time for (`gatherParts`), and no fewer than before. Here that is 0.9 s in place of 0.5 s.
In the simulator, seeds 1 to 15 had 1 to 18 misses in eight runs before, and have none now. The median wait for `final` moved by under 0.3 s.

**Cost.** A proposal that has such rows can take that much longer, and hostile relays can bring that about.

**What bounds it.** A prover so slow that half of a round can't fold what a block owed would still leave items out. We did not look for that speed.

**Tests.** `scenarios/regressions/seed-2-a-slow-prover-among-many-builders.toml` was the expected failure. Seed 4, beside it, had 18 misses.
