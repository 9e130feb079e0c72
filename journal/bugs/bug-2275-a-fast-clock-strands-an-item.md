# Bug 2275: a relay's fast clock stranded an accepted item (fixed)

**Found by** an independent test, on real processes.

**How it showed.** A relay whose clock was 60 s fast logged an item, which then expired by that clock. After the clock was mended the item had 55 s to live, and 40 honest blocks passed it over. It expired if the relay was away when its segment's tick came.

**Cause.** A relay gives the items of a segment that is ahead of its clock [an earlier segment](bug-13-all-clocks-ahead.md), but only those whose stories are pending. The fast clock had made this one `undecided`, and only live segments' stories were taken up again.

**Fix.** Every salvage first takes up such a story, if its item is alive (`custody/salvage.go`, `onlyIn`). That covers a segment that has lost its name too. It costs nothing. In the case that first showed the bug, the item was then in the second block.

**Test.** `TestAnItemThatAFalseTimeHasPassedDoesNotWaitForThatTimeEither`.
