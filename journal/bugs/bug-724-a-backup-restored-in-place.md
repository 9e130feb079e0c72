# Bug 724: backups that were unpacked into their own folders still forked the chain

**Found by** [an independent test of the seats' fixes](../reviews/review-of-seats.md), on real processes, in two runs of two.

**How it showed.** As [bug 613](bug-613-every-disk-from-a-backup.md), but `tar` put the files back into the folders that they came from. A final batch was replaced.

**Cause.** Nodes looked only at the birth of a folder, and the folders were the same.

**Fix.** A tool that keeps dates leaves a file that was made after it was last written (`Cell.Restored`). A relay looks for that in its tip, and a builder in its origin and its witnessed height. Either then knows that it is a copy.

**Test.** `TestAfterEveryDiskIsLostTheChainWaitsForAnOperatorsWordThatWorksOnce`, in the case `each is restored in place`. On real processes the builders now wait.
The outside check had used such a restore to stand for a snapshot. It now gives those files new dates, so that its old disks still don't show.

**Cost.** One or two more looks at a file in each start.

**Tools that drop the dates** still passed for a snapshot. `cp -r` writes over the old file, which is then dated long after its birth. `rsync -r` makes new files, and so a lock that is younger than its folder and as old as the value.
A node now looks for both. `TestARestoreThatDropsTheDatesShows` failed for each before. The lab and the outside check leave the locks in place when they play a snapshot.
It costs three more looks at files for each cell that is opened. A node that is paused for 2 s between making a file and writing it, and is killed before its next save, takes itself for a copy.

**What is left** are old disks that don't show, which the fault model bounds: files that are replaced by hand without their lock, a restore within 2 s of the last write, and on macOS any restore in place. The guide says what to delete then.
