# Bug 2355: one broken connection cost a returning archive a batch (closed)

**Found by** an independent test, on real processes.

**How it showed.** An archive returned just before its upstream began to prune what it had missed. One answer broke off. That batch was asked for again only after all the newer ones, and was pruned by then.

**Cause.** `rescue` took any failure to mean that the batch was pruned.

**Fix.** Unless every upstream says 404, it asks three times. Asking without end was not chosen: a batch that never comes would cost all the newer ones.

**Cost.** A batch that is not to be had takes two more rounds of requests. One that fails three times in a row is still left to the downward search, and can be pruned first.

**Test.** `TestOneBrokenAnswerCostsAFollowerNoBatchThatIsAboutToBePruned`.
