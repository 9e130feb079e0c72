# Bug 90: a builder can vote twice once every copy of its first vote is lost (open)

**Found by** developers, while they mended the first 89.

**How it shows.** A builder that comes back on an old or empty disk can sign a second vote in one step, if every node that had its first has lost its disk too. No fork has been seen to follow, but whoever kept the first vote holds two that conflict.
`TestABuilderSignsNoStepTwiceThoughEveryCopyOfItsVoteIsLost` is expected to fail, as is `conformance/run every-copy-of-a-vote-is-lost`.

**Why no fix is complete.** Once no node has any trace of the vote, every node is in a state that it could also be in had the vote never been cast. There the builder must vote, or a network could never start, and no power cut would ever end.
It would have to cast the very same vote, and that depends on a proposal which is gone too. A second vote of this kind can't replace a witnessed batch: see [bug 1](bug-01-witnesses.md).

| what would narrow it | why it was not built |
| --- | --- |
| A quorum of the relays syncs "this builder may sign up to this height and round" before it does. | It leaves only the case where those lose their disks too. But then no vote is cast while 45% of the relays are away, so the chain couldn't remove them; and builders that have all forgotten would have to agree on a later round to begin in, which CometBFT enters only by votes. |
| Rounds are numbered by the clock, so that none comes twice. | A signature would rest on a wall clock, which an old snapshot brings back with it. |
| A builder takes a new key after losing its disk. | It can't know that its disk is old, and the change needs the chain. |

**Why saving votes at relays doesn't end it either,** though they keep their disks. This is an argument, and nothing was built.

1. The chain must go on while under a third of the builders are down, and so while relays are cut off from them. In such a cut builders cast votes that no relay has. Put their disks back to the start of the cut: every node is now as it would be had
   they been down for that time, and they must vote again. So either this bug stays, or no vote is cast in a cut.
2. Take the second. A quorum precommit a block, relays save those votes, and every builder loses its disk. The builders now know that a commit exists, for a block that nobody has. To honour it they must stand for ever, which is [bug 56](bug-56-locked-on-a-lost-block.md):
   its test shows that halt, from just such records. To go on they must sign another block at that height. Today they go on by themselves.
3. A mark of height and round alone would let them go on in a later round. No two votes would then share a step, but the second batch at that height would be there all the same. So that would satisfy the check, and mend nothing.

To escape 2, a quorum of the relays must be able to rebuild each proposed batch before anybody precommits it. That makes them a second set of voters, and the same bug returns for their disks.

**Attacked** on paper, by someone who did not write it. The first argument holds where every node has lost every trace. Another refuted step 1 of the second, as far as two votes in one step go: the relays need not be asked for each vote.
A starting builder waits for a quorum of them anyway. They could sync a number for its life then, and it would sign only in rounds above all that its earlier lives could use, as with ballots in Paxos. Votes would go on in a cut, and no two would share a step while the relays keep their disks.
But every builder must then move to those rounds, which CometBFT enters only by votes, and a hostile one could move them at will. Steps 2 and 3 stand: the second batch at that height would be there all the same. Nothing was built.

**Left to try.** Nothing that ends it: the first argument holds for any design. Each way to narrow it stops the chain under faults that it must outlive, and neither was built.
With rounds numbered by lives, one hostile builder could keep the others moving to new rounds, and the second batch would still be made. With votes and batches at relays, the chain stands whenever 45% of them are away.

**Rounds numbered by lives would not end it.** This is an argument, and nothing was built.

- The Go test wipes every node that runs, so no number of a life is left. The second launch has the same inputs as the first, but for the clock and chance. Only something outside every disk, such as an operator's word, can tell them apart.
- The outside check keeps the relays' disks, so there the numbers would survive. But two builders on old disks that don't show can't tell their start from any other, so every start of a builder would have to move all builders to a new band of rounds.
  The others would have to follow one builder there, since they may need its vote. A hostile builder can start as often as it likes. To follow it each time halts the chain within the fault model, and not to follow halts it after an honest restart.
  A limit on how often one builder is followed might get between those. It would narrow the bug to where relays lose their disks too, and would not end it.

To stop instead of voting is no way out where the disks are old and don't show it. A builder would have to stop after every restart of a quorum, since a power cut looks the same.

**Attacked again,** on paper, by an independent test. Where every disk is old and doesn't show it, the argument holds, and no fix is possible. It does not cover the two cases that the tests play.

- An empty disk shows. Only a first launch looks the same, and an operator's word, given once, would tell them apart. The price is a chain that waits for operators after such a loss.
- Where relays keep their disks, the page shows only that a fix is hard. Builders need follow a restarted one only at a height that is stuck without it, and a hostile one can't make a quorum of honest builders need it. That leaves open how to tell a stuck height from a slow one.
  And since [bug 630](bug-630-a-halt-outlasts-its-cause.md), a builder can enter a round without votes.

Neither would prevent the second batch at that height, which witnesses guard against.
