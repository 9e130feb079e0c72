# Bug 90: a builder can vote twice once every copy of its first vote is lost (open)

**How it shows.** A builder that comes back on an old or empty disk can sign a second vote in one step, if every node that had its first has lost its disk too. No fork has been seen to follow, but whoever kept the first vote holds two that conflict.
`TestABuilderSignsNoStepTwiceThoughEveryCopyOfItsVoteIsLost` is expected to fail, as is `conformance/outside/run every-copy-of-a-vote-is-lost`.

**Why no fix is complete.** Once no node has any trace of the vote, every node is in a state that it could also be in had the vote never been cast. There the builder must vote, or a network could never start, and no power cut would ever end.
It would have to cast the very same vote, and that depends on a proposal which is gone too. A second vote of this kind can't replace a witnessed batch: see [bug 1](bug-01-witnesses.md).

| what would narrow it | why it was not built |
| --- | --- |
| A quorum of the relays syncs "this builder may sign up to this height and round" before it does. | It leaves only the case where those lose their disks too. But then no vote is cast while 45% of the relays are away, so the chain couldn't remove them; and builders that have all forgotten would have to agree on a later round to begin in, which CometBFT enters only by votes. |
| Rounds are numbered by the clock, so that none comes twice. | A signature would rest on a wall clock, which an old snapshot brings back with it. |
| A builder takes a new key after losing its disk. | It can't know that its disk is old, and the change needs the chain. |

**Attacked** on paper, by someone who did not write it. The argument holds where every node has lost every trace. It doesn't cover the usual case, and the scenario's, in which the relays keep their disks: there the table's first row is a fix that is left to try.
