# Bug 745: `pay_once.py` paid the wrong recipient, and said that nothing was paid (closed)

**Found** by an independent test of the fix of [bug 611](bug-611-a-new-file-is-told-as-paid.md), on real processes. An invoice was signed for the wrong recipient, and reached no relay. The corrected command was then run every 2 s, with Python's clock 10 s fast. After a minute it paid the wrong recipient. With a true clock it paid the right one.

**Cause.** Once the old item had expired by the payer's clock, the recipe learned its fate in the usual way, which begins by sending it. The relay still took it.

**Fix.** The recipe sends no item that has expired by its own clock. It only asks for the fate.

**Test.** `test_a_fast_clock_sends_no_item_with_other_terms` failed without the fix. The first case now pays only the right recipient.

**Cost.** None.
