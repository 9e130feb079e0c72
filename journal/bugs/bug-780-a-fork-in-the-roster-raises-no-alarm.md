# Bug 780: a fork whose chains have different amendments raises no alarm (open)

**Found by** playing the new cure of [bug 758](bug-758-a-forks-cure-deletes-the-chain.md) on real processes. It is beyond the fault model.

**How it showed.** All builders and three of five relays started empty, and gave up on the other two. Each chain had a raise of its own. The two relays returned, and in 60 s neither had ChainForked.
They were not ready, had started again by themselves, and had lost their tips. 594437d does the same.

**Cause,** by reading. The rival's heads don't fit the relay's roster, so they never count as rivals. The relay takes itself to be astray, goes back to its witnessed batch, and meets the same heads again.

**Not tried,** for lack of time: to call it a fork when a quorum attests to a chain that contradicts a witnessed amendment.

**Test.** `TestARelayRaisesTheAlarmForAForkWithOtherAmendments`, which is expected to fail.
