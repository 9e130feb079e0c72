# Bug 864: a builder's joining could halt the chain with every node up (closed)

**Found by** an independent test of the core, on real processes.

**How it showed.** A builder was wiped between the block that seated a newcomer and the next. The chain stood for good.

**Cause.** The wiped builder waited for every builder of the latest roster. The newcomer could link only after the next block, which needed the wiped builder's vote.

**Fix.** Nobody waits for a builder whose place has not begun. It has voted on nothing, and served nothing.

**Cost.** None.

**Test.** `TestAWipedBuilderDoesNotWaitForOneWhosePlaceHasNotBegun`.
