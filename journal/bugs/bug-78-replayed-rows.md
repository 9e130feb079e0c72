# Bug 78: replayed included segments made items late at a restarted builder

**Found by** the review at 2efa78f.

**How it showed.** In the siege `included-rows`, 171 honest cells were late.

**Cause.** Old and young segments were paid for from one balance, and anybody can replay an origin's old ones.

**Fix.** That of [bug 15](bug-15-a-backlog-is-no-flood.md): no old segment makes a young one wait. No cell is late in that siege now.

**Test.** `TestOldSegmentsMakeNoYoungOneWait`.

**Cost.** An origin has two balances at a builder, so a hostile one can spend twice the savings, once.
