# Bug 182: marks made `final` fall behind where relays are far

**Found by** a tester who attacked the marks of [bug 26](bug-26-a-final-batch-is-gone.md), which brought it.

**How it showed.** With blocks a second apart and round trips of 700 ms, the newest final batch was 27 s old after 88 s. Before the marks it stayed at 1.4 s.

**Cause.** A mark and a deal take turns on one stream, so each block cost two round trips.

**Fix.** While a deal waits, a mark goes only every 10 s. With that the tester saw 2.3 s.

**Test.** `TestMarksDoNotHoldUpDealsThatWait`, in `internal/world/engine/validator`, fails without it.

**Cost.** Marks then follow `final` by up to 10 s.
