# Bug 14: after all machines slept, nodes stayed behind for good

**Found by** the review at 2efa78f.

**How it showed.** Every wall clock stepped 30 s ahead, and no steady clock did. All nodes stayed ready and 30 s behind, and included items that had expired before they were sent.

**Cause.** A node followed its wall clock only if its peers' times had already moved, so nobody went first.

**Fix.** A Beat says how far the sender's wall clock has left its time. A builder follows its own if most of its feeds' and a quorum of builders' have jumped alike, and relays
then follow their builders. A jump of the relays alone, or of the builders alone, is ignored as before. A node that is set back takes back what it had dropped, over new links.

No node can tell a sleep from a time source that jumps wrongly everywhere. So a jump is followed only once it has lasted 6 ticks. Meanwhile nothing is sealed, and no item is rejected by either time.
Nor does a builder date anything in the 3 ticks after its own wall clock has jumped ahead, when it can't yet have heard of the others'.

**Tests.** `TestTheNetworkFollowsItsWallClocksOnlyIfAllHaveJumped`, `TestAMomentsJumpOfEveryWallClockDatesNoBatch`, `TestNoBatchIsDatedByTheOldTimeJustAfterASleep`.

**Cost.** One byte in a Beat. No block for 4.5 s at such a jump, and until the next round; a builder whose wall clock alone jumps ahead can lose one turn; after a sleep of two minutes or more, items are refused for those 3 s. A wrong jump of nearly every clock, which running nodes used to ignore, is now followed, and after 3 s it is
[bug 13](bug-13-all-clocks-ahead.md).

**Tried.** A trial of 12 ticks: with the rounds that failed meanwhile the chain stood for 15.1 s, where 12 are allowed. Any that can fail a third round risks that.

**Attacked.** Someone who did not write it found two faults, and mended both.

- The first version followed a jump at once, and went back if that was undone. Going back makes a builder catch up, so a jump of half a second failed the search's basic seeds 43 and 51,
  and the search had been changed to draw something else. The draws are restored, and the trial now comes before the jump is followed. Those seeds pass, as do CI's others. `TestAJumpThatIsSoonTakenBackCostsNoNodeItsReadiness`.
- One hostile builder could keep its relays at the old time for good, since a relay wanted all of its builders to second the jump. The last batch's date now stands for them. `TestNoBuilderHoldsARelayAtATimeThatAllHaveLeft`.
  Where no batch can, as with no chain, a relay whose peers have begun to follow dials other builders, and follows a third of them. `TestNorDoAllOfARelaysBuildersWhereNoBatchStandsForThem`.

The outside check's `all-suspended` passed on real processes after the first of these.

Someone else set clocks at random, with restarts, as [bug 10](bug-10-two-relays-one-wrong-clock.md) tells. Fifty seconds after they were mended every node was ready and had the right time, in each run. No node was hostile.
