# Bug 620: `/syncz` passed at a builder whose batch files were gone (closed)

**Found** by an independent test of the operator's procedures, on real processes.

**How it showed.** Ten `*.batch` files of a running builder were deleted. `/syncz` passed 40 times of 40, and the files stayed gone. Operators wipe the next builder on that word.

**Cause.** The builder counted a list in memory, and found a file missing only when somebody asked for it.

**Fix.** It reviews its folders of batches and notices for each `/syncz`, and every 10 s. It reads a file that is gone, has changed, or is not as long as its header says. What is damaged counts as missing, and is fetched again. A file that can't be opened fails the probe.
A file that the builder is itself deleting is no longer reported as gone.

**Test.** `TestABuilderIsNotSyncedOnceABatchsFileIsGoneOrChanged` failed without the fix. On real processes the probe no longer passes without the files, and they come back.

**Cost.** One `stat` for each file in each review. Reviews take at most a fiftieth of the time, so a probe may go by one that is 50 times as old as it took.
Reading every file was not tried, since a builder may have 60 GB. So a bit that flips with no change to a file's size or date, or while the builder is down, is still found only when the file is read. That is [bug 733](bug-733-syncz-misses-a-flipped-bit.md).
