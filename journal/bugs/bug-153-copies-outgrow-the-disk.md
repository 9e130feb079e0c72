# Bug 153: a relay that kept restarting outgrew its bound on the disk

**Found by** the keeper of the list of promises, in `power-and-proofs --seed 4177`.

**How it showed.** After five power cuts a relay had 44 to 52 MB, where about 37 are allowed.

**Cause.** Both causes are in the copies that it keeps for its peers. Their first merge came 8 s after a start, so shorter lives only added to them. And nothing synced the folder after a merge, so a power cut brought the deleted files back.

**Fix.** A node that starts with over a period's unmerged copies merges them at once. The folder is synced after a deletion.

**Tests.** `TestAKeeperThatKeepsRestartingStillMergesItsCopies` failed before, and so did `TestCopiesSurviveAPowerCutUntilTheyAreReplaced`, now that it lists the folder after a power cut.

**Cost.** One more sync for each merge. A node that starts with just under a period's copies still waits a period, and has two periods' by then.

**Attacked** by a tester who did not write it. On real processes a relay and a builder lost power 40 times, after lives of 0.4 to 5 s; their copies stayed at 3.2 MB or less in the eight samples. Restarts every 40 s with no chain or in a halt made a relay's checkpoint grow without bound instead, to 1.9 MB in 18 lives (bug 183).
