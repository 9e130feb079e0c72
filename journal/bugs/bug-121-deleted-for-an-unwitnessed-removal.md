# Bug 121: items were deleted for a removal that was not witnessed (fixed)

**Found by** someone who attacked the fix of [bug 38](bug-38-removed-while-cut-off.md), by reading. A test then showed it, and that the item's own relay did the same.

**How it showed.** A relay acknowledged an item, and then it or a keeper heard that its key had been removed. Each took the segment off its disk at its next checkpoint or merge.
The batch with that amendment [was replaced](bug-94-unwitnessed-branch.md), so the segment was good after all, and no builder ever got the item.

**Cause.** A settled segment stayed until its notice was witnessed, but a void one went at once. A keeper that lacked the amendment which began a key's term took that key's segments for void too.

**Fix.** No roster takes anything off a disk. A void segment leaves the pool, and stays in its relay's checkpoint and its keepers' copies until the longest lifetime has passed.

**Test.** `TestNobodyDeletesAnItemForARemovalThatIsNotWitnessed` failed before, for the relay and for a keeper. It restarts the nodes with the old roster, as going over does.

**Cost.** A void copy stays for up to 120 s, where it stayed for 8. Meanwhile its keeper gives no receipt for the seat's next holder's segment of the same tick.

**Attacked** by a tester who did not write it, by reading, which found nothing. On real processes a relay whose removal was replaced lost no item, but none of its segments was void there. So only the test has shown the first case.

**Attacked** by a tester who did not write it. On real processes, three times, a cut-off relay acknowledged items in void segments, it and its keepers then heard of its removal and ran for 14 to 20 s, and that batch was replaced. All 8 watched items were included each time, whether the relay, its keepers or both came back.
