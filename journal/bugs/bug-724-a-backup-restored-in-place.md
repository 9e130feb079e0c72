# Bug 724: backups that were unpacked into their own folders still forked the chain

**Found by** [an independent test of the seats' fixes](../reviews/review-of-seats.md), on real processes, in two runs of two.

**How it showed.** As [bug 613](bug-613-every-disk-from-a-backup.md), but `tar` put the files back into the folders that they came from. A final batch was replaced.

**Cause.** Nodes looked only at the birth of a folder, and the folders were the same.

**Fix.** A tool that keeps dates leaves a file that was made after it was last written (`Cell.Restored`). A relay looks for that in its tip, and a builder in its origin and its witnessed height. Either then knows that it is a copy.

**Test.** `TestAfterEveryDiskIsLostTheChainWaitsForAnOperatorsWordThatWorksOnce`, in the case `each is restored in place`. On real processes the builders now wait.
The outside check had used such a restore to stand for a snapshot. It now gives those files new dates, so that its old disks still don't show.

**Cost.** One or two more looks at a file in each start.

**What is left (open).** A tool that keeps the folders and drops the dates, such as `cp -r` or `rsync -r` over the old files, still passes for a snapshot. On macOS so does any restore in place. The guide says what to delete then.
`TestARestoreThatDropsTheDatesShows` is expected to fail.

**Tried: more guesses from dates.** A node took for a copy a file that was dated over 2 s after its birth, or was as old as a lock that was younger than its folder. On real processes it noticed `cp -r`.
But `touch` and a stalled write leave the same dates as `cp`, so no threshold tells them apart, and `touch` halted the chain in 3 runs of 3: [bug 937](bug-937-a-touch-passes-for-a-restore.md).
It was undone. Old disks that don't show do harm only beyond the fault model's bound, while a stall is an ordinary fault.
