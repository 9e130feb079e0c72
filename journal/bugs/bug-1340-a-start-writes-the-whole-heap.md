# Bug 1340: a builder's start sometimes wrote to its whole heap budget

**Closed.** In 13 of 640 starts at a rating of 20,000, a builder with no item took 1.3 GB and 1.1 s, and not 65 MB and 0.1 s. A higher rating made it worse, and a small machine would have killed the process.

`askForHugePages` allocated the budget in one piece, to mark it. Go clears all of an allocation that begins in memory which has been used, and whether it did was chance.
The budget is now allocated in parts of 32 MB, so only the first can be cleared. None of 300 starts then took over 100 MB.

`TestAskingForHugePagesWritesToLittleOfTheHeap` frees memory at the heap's end first, which makes the old code write to all of it.
