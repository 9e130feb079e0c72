# Bug 714: a bundle was rejected for the age of an item that its relay already had (fixed)

**Found by** an independent test of the relay's core, by reading. It was shown on the stage, and not on real processes.

**How it showed.** A bundle had a new item, and an included one with 2 s to live. It got `expires_too_soon`, though a bundle may have items that were sent before.

**Cause.** A relay skipped the rules of admission only if it had every item of a submission.

**Fix.** It skips them for each item that it has. The exception is an item that a fast clock accepted and that no row may have yet, since that would hold up the new items.

**A trial that failed.** With that alone, a bundle with an expired repeat stayed in the log and in memory with its proof, as if a wrong clock had made it late. In a halt a client could have had every proof kept. So repeats don't make a record late.

**Tests.** `TestABundleIsNotRejectedForTheAgeOfAnItemThatWasAcceptedBefore` fails without the fix, and `TestAnExpiredRepeatKeepsNoBundleInTheLog` with the trial.

**Cost.** One more lookup for each item of a submission.
