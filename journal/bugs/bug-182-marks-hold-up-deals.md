# Bug 182: marks made `final` fall behind where relays are far

**Found by** a tester who attacked the marks of [bug 26](bug-26-a-final-batch-is-gone.md), which brought it.

**How it showed.** With blocks a second apart and round trips of 700 ms, the newest final batch was 27 s old after 88 s. Before the marks it stayed at 1.4 s.

**Cause.** A mark and a deal take turns on one stream, so each block cost two round trips.

**Fix.** While a deal waits, a mark goes only every 10 s. With that the tester saw 2.3 s.

**Test.** `TestMarksDoNotHoldUpDealsThatWait`, in `internal/world/engine/validator`, fails without it.

**Cost.** Marks then followed `final` by up to 10 s. Now [`final` waits for them](bug-26-a-final-batch-is-gone.md#final-before-its-mark), and the rest after each goes by how long it took.

**Attacked** by a tester who did not write it. On real processes, with 1 s blocks and round trips of 700 ms, the newest final batch stayed 1.9 to 3.3 s old for 90 s. With 500 ms blocks and 400 ms it was under 2 s old at the end.
