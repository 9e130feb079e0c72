# Bug 22: builders whose turns were in a row held up the chain

**Found by** the review at 2efa78f.

**How it showed.** With 13 of 40 builders letting their turns pass, no block came for over 66 s and 1,262 of 2,632 items expired. Seven dead builders of 22 did much the same, with no attacker.
Builders that proposed empty blocks needed no failed round at all. The audit allowed 140 s at the target, so it could not fail there.

**Cause.** CometBFT goes round its validators in the order of their keys' hashes, which a builder chooses. Each height began one step further on, and so met the same row again. Each failed round lengthened the next by a second.

**Fix.** `chain.Turns` draws each height's order from the height and the seats alone. `comet.dealer` sets CometBFT's priorities by it, and the simulator uses the same function.
The turn of a builder with which there is no stream lengthens no later round. The audit and both checks in `conformance` allow at most 20 ticks for all of a height's lost turns: 30 s between blocks at the target.

**Tests.** `scenarios/regressions/proposers-in-a-row.toml` and `dead-in-a-row.toml`; `TestBuildersAreInARowOnlyByChance`; `TestTurnsAreDealtAndThatOfABuilderThatIsDownLengthensNoOther`, on real engines;
`TestTheChainMayNeverStandForAsLongAsAnItemLives`.

**Cost.** No byte. All builders must change together. A builder can now be first at two heights in a row, across the end of a rotation.

**What is left** is bug 92, which `scenarios/open/seats-picked-for-one-height.toml` shows. Rows still come by chance, k turns long at under one height in 3^k. The order is public, so whoever can pick which third of the builders to corrupt or stop can pick those that are in a row at one height, once.
A draw from a block's hash would be worse, since its proposer could try blocks until it liked the outcome.

**Attacked.** The Go tests fail with a fixed rotation, with no dealing, and with every lost turn lengthening the next.
By reading: hostile builders that keep streams with only some others make those disagree on a round's length. A proposer may then hold its block for longer than voters wait, but only after several lost turns in a row, and later rounds mend that. It was not run.

`sharded-hostile-builders` was simulated once, with the built-in costs. The chain never stood still, and no honest item expired, but the run **failed**: 623,606 pairs were late, 76,927 were never covered, and 49 items missed their two blocks. We did not trace that, or run the old code the same way.
