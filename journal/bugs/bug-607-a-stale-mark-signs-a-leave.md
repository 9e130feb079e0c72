# Bug 607: a relay's leave was signed on the word of a folder that it had left

**Found by** an independent test of the operator's procedures.

**How it showed.** An idle relay was stopped, and moved to a copy of its folder. There it logged five items, and was killed. `roster sign` with the old `--dir` signed its leave, and all five ended as `never`.

**Cause.** Any idle stop wrote the mark `STOPPED`, which was good for ever, and in every copy.

**Fix.** Only a stop after SIGUSR1 writes the mark. It has its time and its folder's birth, and signs for 10 minutes, in that folder alone.
For those minutes no relay starts on a copy of the marked folder. Marks of earlier releases sign nothing.

**Tests.** `TestAHandoverSignsOnlyInItsOwnFolderAndOnlyWhileNoCopyCanRun`, and on real processes `TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore`.
That test used to sign after a plain stop. It now demands a refusal there, and then hands on.

**Cost.** An operator who waits for over 10 minutes must hand on again. One who hands on and then moves the folder must delete the mark in both, or wait.

**Considered.** To compare the mark with the network. No other node knows of an item that is only `logged`, so that would not have stopped the first case.

**What no folder can show.** A second process that runs with the key on an empty folder, or on an older copy, is a twin. Its `logged` items need it to run until it has handed them on.
