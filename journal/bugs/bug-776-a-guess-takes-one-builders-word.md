# Bug 776: a guess took one builder's wrong time, against the other peers

**Found by** an independent test of the fixes of [bug 772](bug-772-a-far-node-with-a-wrong-clock-keeps-its-items.md) and [bug 775](bug-775-one-builder-of-two-sets-a-far-relays-clock.md). On real processes, built with the conformance rig's settable clock. 594437d does not have it.

**How it showed.** Five relays and two builders were cut into two sites, and one site restarted ten minutes fast. Then a node that reached both restarted. In both runs of each case it took the fast time:

- A relay or a builder whose clock was an hour slow, on quick lines, though most of its peers had the right time. The fast builder then confirmed it. So a whole quorum of builders came to trust a wrong time.
- A relay with a right clock and a slow line, though the other builder allowed its clock.

No real run lost an item, since the clocks were mended within the items' lives.

**Cause.** One builder's word was enough if most peers denied the node's own clock. Nobody asked whether they allowed the new time, or whether a second builder disagreed.

**Fix.** A guess needs the same peers that could teach the time. Of several sure builders, at least two must allow it. If only one is sure, over two thirds of the sure relays must deny the old time and not the new. A sole builder needs no relays, nor does a relay that is alone in its shard.

**Tests.** `TestNobodyGuessesOneBuildersTimeThatMostPeersDeny` and `TestARelayKeepsARightClockThatOneBuilderOfTwoAllows` fail without the fix. No node takes the fast time in the real cases now.

**Cost.** A far node with a wrong clock waits while two builders disagree, or while it hears just one of several and no sure relay. A near node always did.
