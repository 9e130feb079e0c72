# Review of copies, late vouchers and three marks

Of the fixes for bugs 881, 882, 907, 908, 562, 545, 147 and 843, and the marks of 19, 843 and 950, by a tester who wrote none of them.
It is of ca23acf9, with d87160f as the control. Runs had six relays and four builders in one shard, as real processes on busy cores. None showed a new loss, wrong answer or halt.

## What was run

| bug | case | result |
| --- | --- | --- |
| 907 | A relay hears nothing while a batch takes its item, and too few relays run to witness that batch. Then it links again. | `replicated` within 0.6 s, twice. The control had none in 8 s, twice. An item sent `after` it came in a later batch, also when the relay and a builder then lost their disks. |
| 882 | 80 resends and copies of included items, 60 of them in halts, each followed by an item `after` it. | Every answer was `included` at the right height. Nothing was repeated or out of order. |
| 882 | Copies of a lost batch's items, at a relay that never restarted. | `undecided` from the first answer, and never `expired`. The control first said `covered`. |
| 843 | A wiped relay is asked for 760 included items and 2,000 made-up IDs. | All were right within 6.1 s. |
| 545 | Bursts of bundles, and leaps to 75% of a rating of 200. | No refusals. Nothing waited long for credit, so the new rule was not reached. |

**Only read:** the fixes for 908, 562 and 147; the search for copies from another shard; 881's own case, which no halt hit; and a late voucher whose batch is then replaced.
In that last case the replica stays on the disk, but the relay has made no link, so order rests on the exception that docs/guarantees.md already has for a replaced batch.

## `only-tags-are-left`

In six runs at each commit, three went as marked, two had no verdict on busy cores, and one failed with `32: undecided for over 40 ticks`. At each commit one starved run had that miss too.
So the failure is not new. Both failed runs show [bug 576](../bugs/bug-576-a-second-copy-of-a-lost-item.md): a second relay took a copy of an item whose batch was given up. The script has no mark for it.

## The changed checks

- **Bug 19's mark covers fewer answers, but its class is weaker.** `31: not yet sure of` is now in `OF_SERVICE`, though row 31 is about right answers. The new branch also drops "that it had told as final", and has no bound in time.
  One record had 18 such answers, over 110 s. The control's judge calls them `undecided of an included item that it had told as final`, which is grave. The new judge calls them only late.
  `test_marks.py` lists the old name as grave, but a resent item no longer gets that name. No run passes today that failed before. The miss should be grave again, and keep the suffix.
- **The concession for `undecided` is wider than at 594437d,** which allowed it only for 130 s after a start. The answer is true, and replaces a false `covered`, so the product is better. But it is a further exception to row 31, and in a halt its 12 ticks don't run.
  The scripts' judge demands that the batch was final by the answer, which fits the fix. The timetables' `_may_doubt` demands only that the batch was dated by then, and that the item is sent twice at any time. That is wider than the fix needs.
  No forgery or test was added for either clause. By reading, bug 576 at a relay that has run for over 130 s now counts as `undecided for over 12 ticks`, which is not grave, where it was `in doubt, of an item of a lost batch`.
- **Bugs 843 and 950: narrower than before.** But 843's 200,000 also covers a wiped relay that withholds an included item's story, which row 31 owes. And any overlap with a full disk makes a withheld story bug 950, up to 10.
- **Bug 562 is called closed, and no test now shows that.** Its scenario fails with the same violation as bug 941, and the mark's `worst` went from 1 to 6.
- **Bug 545's** scenario lost its mark and kept its load, which is stricter. The fix turns `unconfirmed` into refusals, which that scenario doesn't count in its first 10 s. The new open scenario does count them.
- **The Go tests** for 881, 882, 907, 908, 147 and 843 are as strict or stricter. They run on a fake clock, so a loaded machine should not fail them. They were read, and not run.
