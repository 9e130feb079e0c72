# A starved proposer

**The problem.** At full size on real machines, with blocks 1 s apart, the time from an item's coverage to its batch's date had a median of 0.7 s and a p99 of 3.1 s. One builder had lost 56% of its time to its host.

**It was one lost round.** The trace has a second proposal at one height, 1.2 s after the first, by builder 19. In [the order of turns](../docs/protocol/chain.md#turns), builder 19 is second at just two heights of that run, and at one of those the starved builder is first.
So the starved builder probably made its block, and the block missed the timeout of 1.3 s. The trace has no votes, so that is inferred. The cost adds up to the 2.3 s that were seen:

| | s |
| --- | --- |
| the timeout | 1.3 |
| two votes | 0.2 |
| the wait for more precommits | 0.3 |
| the next round's date is ahead, since its timeout has grown | 0.5 |

One such round in a minute delays over 1% of the items.

## The cure

A builder that is short of time passes its first turn with an empty block, as one that is not ready always did. Voters now take a prompt pass for what it is: they wait for no more precommits, and their timeouts don't grow. It passes only if a quorum of the others say that they have time enough, the last block took one round, and it holds no orphan and no segment that the last two blocks both owed and lack.

- **Only the builder itself decides,** so no other can pass for it. To load it gains a censor little: it doesn't pass while it holds something that two blocks owed and lack, and a pass gives no time to later rounds.
- **In virtual time,** with round trips of 100 ms, a pass delays the block by under 250 ms.
- **On real processes** the gain is not shown. One of seven builders was stopped for 96% of the time, in slices of up to 200 ms. It passed its four turns, and no other builder passed any. But its small blocks were never late enough to lose a round before:
  the latest block came 0.6 s late before, and 0.5 s late now, in one run each.
- **The simulator doesn't pass.** It still charges a starved proposer's whole round.

## What lost

- **Asking only that few builders shed work.** On four cores that were all too busy, none shed and all passed: 18 passes in 40 s. Now a quorum of the others must say that they have time, and nobody passes after a lost round.
- **Voters that skip a proposer which is one height behind.** The proposer before can bring that about.
- **Voters that go by the builder's beats.** That would also serve when the builder is too late to pass. But only the builder knows whether it holds an orphan, so it would take a new flag.

A builder that is starved too suddenly to know, or is one height behind at its turn, still costs the whole timeout.
