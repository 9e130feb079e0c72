# Bug 2300: the large target takes no item

**Found by** an independent test of the fixes of bugs 987, 984 and 92, on real processes.

**How it showed.** With 40 builders, a rating of 100,000 and blocks 10 s apart, no relay was ready. Eight shipped scenarios have more builders than their shape allows.

**Cause.** [The fix of bug 92](bug-92-seats-picked-for-one-height.md) made relays enforce a limit that `tidewater genesis` enforced already, and the lab makes its networks without that command.

**Fix.** The lab's relays skip the check, as its genesis does. A stock relay keeps it, so a network of that shape still can't be run outside the lab: hostile builders could keep an item out of it for longer than the item lives.

**Test.** `TestTheLabRunsAShapeWithMoreBuildersThanANetworkMayHave`.
