# Bug 463: relays that returned during a deal could lose a batch's only pieces (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A builder with a hole asks its relays for pieces before it deals, since new pieces push out the oldest. It took silence for "none", and relied on the deal to fail too.
If a cut ended between the question and the deal, or while the deal was dialling, the deal succeeded. The builder then counted the hole as sought, and dealt everything that waited.

**Fix.** `Dealer.Survey` fails if fewer relays answer than a deal needs, and the builder then tries again. So it waits only where the deal would have failed.

**Not chosen:** waiting until the relays that are away can't matter (`InReach`). Where groups overlap, a third of a group that is dead would then hold up `final` for good.
So if half of a group answer and lack a batch, the builder deals, and relays that return later are given the new pieces. The backfill goes on asking those.

**Tests.** `TestRelaysThatReturnDuringADealKeepTheOnlyPiecesOfABatch` failed without the fix. `TestASurveyFailsJustWhenADealWould` has real vaults.
