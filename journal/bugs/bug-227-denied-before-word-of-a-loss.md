# Bug 227: a wiped relay denied final items until it heard that their batch was lost

**Found by** a tester of the core.

**How it showed.** One final batch and its notice were deleted everywhere, and a relay was wiped. For half a second, as the chain gave the batch up, it said 404 of its items there: 3 runs of 3.

**Cause.** A builder's denial leaves out the batches that its own newest head gives up. The relay allowed for that by its own tip, which can be lower.

**Fix.** The relay goes by the denials themselves, whose `after` says how far the builders' tags reach. It denies no item that could be beyond that, and takes one that is sent again as `undecided`.
A builder now gives `after` even if it knows of no witnessed head, and denies no item whose tag it has found.

**Tests.** `TestAWipedRelayDeniesNoItemOfALostBatchBeforeItHearsOfTheLoss` and `TestASearchDeniesNoItemWhoseTagALostBatchHas` fail without the fix. On real processes the tester's case gave only 503.

**Cost.** No encoding has changed. Where no batch is lost nothing waits longer. That is why the relay doesn't simply wait for its tip to be as high as the builders'.

**Attacked** by a tester who did not write it. The first case gave only 503, in one run. A wiped relay was also asked for items in, below and above a lost batch, was sent them again, and was restarted, with one builder and with four of which one was dead. It gave no wrong answer, and its new items were included, in one run each.
