# Bug 1057: the live page counted nothing that was accepted during a halt (closed)

**Found by** the gate, in which `TestAVisitorKillsAndRestartsNodes` failed once.

**How it showed.** With the only builder killed, the page's counts stood still, though the relays went on accepting its items. The test wants eight items on their way, and passed only if so many happened to be between acceptance and a final batch at the kill. Two runs by hand had 13 and 9.

**Cause.** The page took `unconfirmed` for a refusal. So it did not follow the very items that a halt puts at risk, and would not have shown them expire.

**Fix.** It counts and follows them.

**Test.** The same test, which now also wants eight more items accepted after the kill.
