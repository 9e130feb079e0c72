# Bug 857: `send_bulk.py` never paid at a relay with a slow checker or a small quota (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With a checker that took 50 ms, each run paid none of 300 lines, and said to run it again.

**Cause.** A bundle's items share the checker's 250 ms, as the guide says, and the recipe never went below 100 items.

**Fix.** Each new try has bundles a tenth as large as the last, down to single items. The refusal now names a smaller bundle as a remedy.

**Cost.** Each try that fails still takes the life of its items. After outages, bundles are smaller than they need be.

**Test.** `test_each_new_try_has_smaller_bundles`. This fix caused [bug 896](bug-896-outages-shrink-bundles-for-good.md).
