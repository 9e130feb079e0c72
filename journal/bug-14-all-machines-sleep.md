# Bug 14: after all machines slept, nodes stayed behind for good

**How it showed.** Every wall clock stepped 30 s ahead, and no steady clock did. All nodes stayed ready and 30 s behind, and included items that had expired before they were sent.

**Cause.** A node followed its wall clock only if its peers' times had already moved, so nobody went first.

**Fix.** A Beat says how far the sender's wall clock has left its time. A builder follows its own if most of its feeds' and a quorum of builders' have jumped alike, and relays
then follow their builders. A jump of the relays alone, or of the builders alone, is ignored as before. A node that is set back takes back what it had dropped, over new links.

No node can tell a sleep from a time source that jumps wrongly everywhere. So for 6 ticks nothing is sealed by the new time, and no item is rejected by it.

**Tests.** `TestTheNetworkFollowsItsWallClocksOnlyIfAllHaveJumped`, `TestAMomentsJumpOfEveryWallClockDatesNoBatch`.

**Cost.** One byte in a Beat. No block for 3 s at such a jump, and until the next round. A wrong jump of nearly every clock, which running nodes used to ignore, is now followed, and after 3 s it is
[bug 13](bug-13-all-clocks-ahead.md). The search demanded that it be ignored, which contradicts this fix: where it draws one, it now turns the builders' clocks the other way.

**Tried.** A trial of 12 ticks: with the rounds that failed meanwhile the chain stood for 15.1 s, where 12 are allowed. Any that can fail a third round risks that.

**Left.** For the tick or two before they follow, nodes go by the old time. `CLOCK_BOOTTIME` would close that for a suspend that the kernel knows of; it was not tried.
