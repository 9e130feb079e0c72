# Bug 989: `roster history` succeeded at a node that was behind (closed)

**Found by** a reading of the code, in an independent test of the operator's tools.

**How it showed.** A node that was ready, and showed no recent head, had its roster printed with exit status 0.

**Cause.** Unlike `roster show`, the command did not wait for a head from after it began.

**Fix.** It waits for one. If none comes, it prints what it has, and exits with 1.

**Cost.** The command takes about a block interval, and fails in a halt.

**Test.** `TestHistoryTakesNoWordOfAReadyNodeThatIsBehind` fails without the fix.
