# Bug 2203: at full size, answers, returns and inclusions pass their bounds (open)

**Found by** the audit, in runs at f4aad09f with 4,000 relays and 40 builders on 160 real machines.

**How it shows.** In a healthy run, 11,574 answers took over 2 s. After every node was restarted, 20 nodes took over 10 s to return, and 33 items missed their two blocks. After a cut of 40 s, 116,719 items missed theirs.

**Cause.** Not traced, and probably several. Hosts stole 5% of the median machine's time and over half of the worst's, so those runs were void. A cut also leaves a backlog, as in [bug 15](bug-15-a-backlog-is-no-flood.md).

**Left to try.** Repeat the runs on quiet machines with the fix of [bug 2120](bug-2120-the-chain-never-resumes.md), and trace what is left.

**Test.** None that fits one machine.
