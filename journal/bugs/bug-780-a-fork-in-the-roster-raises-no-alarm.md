# Bug 780: a fork whose chains have different amendments raises no alarm

**Found by** playing the new cure of [bug 758](bug-758-a-forks-cure-deletes-the-chain.md) on real processes. It is beyond the fault model.

**How it showed.** All builders and three of five relays started empty, and gave up on the other two. Each chain had a raise of its own. The two relays returned, and in 60 s neither had ChainForked.
They were not ready, had started again by themselves, and had lost their tips. 594437d does the same.

**Cause,** by reading. The rival's heads don't fit the relay's roster, so they never count as rivals. The relay takes itself to be astray, goes back to its witnessed batch, and meets the same heads again.

**Fix.** In the life after it went astray, the relay takes a head that it can't believe, but that a quorum of its builders name as witnessed. It fetches the heads from there down to its own witnessed batch, which needs only hashes. If they have another parent, the chain has forked.

**A trial that failed.** That alone missed a rival with more amendments. The relay banned every peer for the next amendment, which did not follow its own. It now blames nobody for one that its present builders signed.

**Test.** `TestARelayRaisesTheAlarmForAForkWithOtherAmendments` was the expected failure, and now has rivals with fewer, as many and more amendments. It has whole nodes, in virtual time. The first case was not played again on real processes.

**Cost.** The relay starts again once before the alarm. If the two chains share no quorum of builders' keys, the relay has nobody's word to go by, as in [bug 94](bug-94-unwitnessed-branch.md).
