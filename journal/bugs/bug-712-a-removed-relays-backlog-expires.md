# Bug 712: a removed relay's backlog expired, though other relays had room for it (fixed)

**Found by** a developer, while showing [bug 648](bug-648-a-removed-relays-items-are-judged-again.md).

**How it showed.** On real processes, a relay was removed in a cut, and logged 1,440 items in 20 s, at 72% of the rating. The other relays were nearly idle. 35 s after the cut healed, 900 were in no batch.

**Cause.** The sender made two calls in a tick, each for the oldest items that were due.

- It sends a taken item again, since a relay may lie. Those repeats were the oldest, so they took most of the calls. A backlog moved at a sixth of the rating.
- A bundle that is turned down names one item. So each declined item cost a whole call, and all later items waited behind it.

**Fix.** Items go in the order of how often a relay has judged them. Those that none has may use the whole rating, within the proving that two full bundles took. Each bundle that is turned down halves the next, and each that is taken doubles it.

**Tests.** `TestARemovedRelayHandsOnABacklogAsFastAsItTookIt` and `TestDeclinedItemsDoNotKeepTheRestOfABacklogOut` fail without the fix. So does `conformance/run removed-with-a-backlog`, the first case, in which every item is now included.

**Cost.** Up to nine calls in a tick. While a large backlog moves, it can fill the rating, and other clients may be refused. A thief gains nothing, since only the honest sender has changed.

An independent record of what clients sent and got back found the same bug: about 6,000 of 24,000 `logged` items expired, in 3 runs of 3 on real processes. With the fix, none did in that case.
