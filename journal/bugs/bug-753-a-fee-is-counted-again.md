# Bug 753: one fee buys room more than once (open in part)

**Found by** two independent tests, of the core and of clients' records, on real processes.

**How it showed.** In an overload with a fee market, a client added one included item with a high fee to each of its bundles of free items. Of the best-paying quarter, 42% were refused in one test and over 96% in the other.

**Cause.** A bundle counted at the mean of all its fees, though an item is included, and so pays, only once. That mean also raised the price for everybody else.

**Fix.** An item that the relay has accepted, is logging, or has met earlier in the bundle takes room and offers nothing.

**Cost.** With a fee market, each look at a bundle looks its items up. A bundle that is partly a repeat now offers less.

**What is left.** A relay does not know the items that other relays have accepted, least of all in other shards. So one item's fee can still count once at each relay, for one bundle.
To ask the builders would add a round trip to each bundle, and would miss copies that are sent at the same moment.

**Tried, and not kept: a bundle counts at its lowest fee.** The bug's test then passed, in virtual time, since no free item rides along. But by reasoning, one bundle of high fees would still take room at every relay, and be paid once.
And the API promises the mean, so one item could no longer pay for the rest of its bundle.

**Test.** `TestAFeeBuysRoomOnce`. Its second case, at another relay, is expected to fail.
