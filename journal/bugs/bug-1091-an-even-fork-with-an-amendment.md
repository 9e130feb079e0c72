# Bug 1091: an even fork raised no alarm if the shorter chain had an amendment (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two of four builders and two of four relays came back on the disks of the longer of two final chains. The shorter chain had one `roster raise`. All eight nodes were ready, and the returning nodes gave no checkpoint.

**Cause.** The word of over a third of the builders shows a fork only to a node that has checked a rival's commit: see [bug 983](bug-983-an-even-fork-is-silent.md). The shorter chain's notices can't be checked without its amendment. The node checked that amendment's commit and refused it, but did not remember its block as a rival.

**Fix.** The block of a refused amendment counts as that block's notice would. What an alarm takes is unchanged. On real processes the returning nodes had the alarm within 8 s, and the cure worked, in three runs of three.

**Cost.** None known: a peer could already send the same commit in a notice. An amendment that is refused for following other amendments, or that former builders signed, still gives no rival.

**Test.** `TestAnEvenForkRaisesTheAlarmThoughTheShorterBranchHasAnAmendment` fails without the fix.
