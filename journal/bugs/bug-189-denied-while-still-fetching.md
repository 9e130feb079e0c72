# Bug 189: builders that were still fetching batches denied their items

**Found by** the developer who mended [bug 142](bug-142-forgotten-before-it-ended.md), and a tester who attacked that, both by reading.

**How it would show.** Batches are witnessed over 13 minutes late, and a relay and a third of the builders then lose their disks. The relay says 404 of an item that was told final just before.

**Cause.** A builder denied an item once it had the batches of the last 790 s, though it was fetching older ones that are [still owed](bug-172-a-new-builder-skips-late-batches.md).

**Fix.** While it fetches, it denies no item whose expiry the asker doesn't know, unless it has all that it has not long served.

**Test.** `TestAnUndatedSearchDeniesNothingWhileOlderBatchesAreBeingFetched` fails without it.

**Cost.** A relay that has lately started says 503 in place of 404, until over a third of the builders have their whole history.

**Attacked** by a tester who did not write it. On real processes, with two builders of four and a relay wiped after a late witnessing, the relay said 404 of a final item 11 times in a row without the fix, in one trial. With it, in 11 trials, it said 503 and then `included`. By reading, a builder that had lost its batches and kept their notices could still deny by the tags; that was mended afterwards, and not run.

**Attacked** by a tester who did not write it. The last mend was not attacked.

A later tester, who did not write it, read its last mend as an attacker, and found nothing by reading.

**Attacked** by a tester who did not write it. On real processes batches were witnessed over 13 minutes late, and then a relay was wiped while two or three builders of four lost their disks, or their batches but not their notices. In seven trials the relay said 503 and then `included`, and never 404. But when the only holder was killed while three wiped builders were fetching, the relay said 404 of final items in four trials of four, which was reported as a new bug.
