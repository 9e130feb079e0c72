# Bug 759: after the cure of a fork, new items waited for a segment of the discarded chain (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Clients were still sending when the operator stopped a forked network. After the guide's cure every node was ready, but all 12 items that the other chain's relays then accepted expired, through 26 honest blocks.

**Cause.** Such a relay's disk has a pending segment that links to one which only the discarded chain included. The records of its log follow the pending segment.
A restart took that over for the recovered items, and then kept it for all later items too. So each new segment waited for up to 120 s, on the word of vouchers and a batch that no longer counted.

**Fix.** New items follow only what builders have vouched for in this life. A relay takes no item until the recovered ones are in segments, and at that moment it drops every other tie (`Outbox.disinherit`).
Order across a restart was promised only with `after`, which already asks for a voucher of this life.

**Test.** `TestNewItemsWaitForNoSegmentThatOnlyADiscardedChainHad`. On real processes 0 of 20 items now expire.

**Cost.** After a restart, `after` is refused for a recovered item until a batch has the item, if it follows a segment whose vouchers came late. A restart with an empty log always did so for its pending items.

**Not changed.** Items that the discarded chain's relays took during the fork are already signed into, or logged behind, such segments. They can still expire, and are then told so.
