# Bug 210: an old checkpoint and one damaged file kept a node down

**Found by** a tester of the operator's tools.

**How it showed.** A node had a `--checkpoint` left in its settings, and no `--join`. With one amendment's file damaged it ended with status 2, which its supervisor doesn't restart. Without the setting it started.

**Cause.** It refused to start with fewer amendments than the checkpoint has, even if it had long passed that.

**Fix.** If its own disk says that it has passed the checkpoint, it starts as it would without one, and gets the amendment from its peers. It costs nothing.

**Test.** `TestACheckpointThatANodeHasPassedDoesNotKeepItDownWhenAnAmendmentIsDamaged` fails without it. In the first case both nodes now started, and were ready.

**The first fix went by the height alone.** A tester showed on real processes that a node on another, higher chain then ignored a true checkpoint. It must now have had the checkpoint's amendments too: `TestANodeThatIsHigherThanACheckpointWithFewerAmendmentsHasNotPassedIt` fails without that.

**Attacked** by a tester who did not write it. The first fix brought a new bug, in 2 runs of 2: nodes on a higher chain with fewer amendments ignored another chain's checkpoint, and were ready. With the second fix they end with status 2, in one run, and the first case still passes.
