# Bug 28: after a halt, new items waited behind the backlog

**How it showed.** The chain stood for 57 s at the rated load. 9,276 items that were accepted after it went on expired.

**Cause.** A pool holds three blocks' worth. Each origin's oldest segments go first, and blocks stayed 10 s apart.

**Fix.** A block that has more than admission lets in between two, or the most segments, is followed at once (`chain.Interval`).

**Tests.** `TestABlockThatMayHaveLeftABacklogIsFollowedAtOnce`. The reproduction needs a million items, and is too large for CI. In it none expires now, where 17,191 did just before this change. No test runs CometBFT with a block so full.

**Cost.** Builders derive and vote on full blocks back to back while a backlog lasts, also one of hostile relays' making.

**Still open.** A backlog of over 800,000 items takes more than the two blocks that are promised (`TestTwoBlocksHoldAFullPool`, expected to fail). We tried neither cure:
a larger block can't be derived within the two ticks that bound its timestamp, and a smaller pool would refuse items within the rating.
