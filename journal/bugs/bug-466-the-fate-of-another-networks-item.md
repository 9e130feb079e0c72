# Bug 466: a node told the fate of another network's item (closed)

**Found** by [a review](../reviews/review-of-fates-and-order.md).

**Cause.** A question with a `body` was judged whatever network the body named. A client with one wrong address was then told `never`, and that it could sign again, of an item that its own network had included.

**Fix.** Such a question is a `400`. A question with an `id` names no network, so a client must still check that each of its nodes is of its own.

**Test.** `TestNoFateIsToldOfAnotherNetworksItem` failed without the fix.
