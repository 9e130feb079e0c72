# Bug 1880: an order was paid twice behind a balancer (closed)

**Found by** [an independent test of orders](../reviews/review-of-orders-and-outside-provers.md).

**How it showed.** HAProxy chose at random between two honest followers. One's stream came over a slow line, so it was ready, and up to 7 s behind. A payer got an item in 4 s before its expiry.
Other payers, with no record, began just after that expiry, and asked the balancer. Of 10 orders, 3 were included twice, on real processes.

**Cause.** A wallet passed an item that was `unseen` if the same address had given, in its status, a final batch that was dated after the expiry. The status came from the fresh follower, and `unseen` from the other.
By reading, one relay could do the same. Its date is its own, but its `unseen` takes only over a third of the builders, who may be liars and one that lags.

**Fix.** The date and the search must be one node's, in one answer. So a fate says `missed`, and the status has no date. A builder and a follower go by the head of that very search.
A relay needs a quorum of the builders that have searched up to the head which it knew to be witnessed when it asked. Links carry nothing new, and a poll takes one request in place of two.
With the same followers and balancer, 30 more orders were each included once. After three days without machines, an order is still paid in 11 min 49 s, in virtual time.

**What hid it.** The first 60 orders were paid once. Their balancer took strict turns, and for 50 it was both `--relay` and `--trust`, so that it was asked twice.

**Tests.** `TestABalancerOverALaggingNodeHasNoOrderPaidTwice` and `TestARelaySaysMissedOnlyIfAQuorumHaveSearchedUpToALaterDate`.
