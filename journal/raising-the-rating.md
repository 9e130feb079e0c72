# Raising the rating of a live network

**Problem.** The rating was hashed into the network's ID, so a network that outgrew it had to be replaced, and every wallet told. About forty limits follow from the rating, and they are not all of one kind.

| limits | who must agree | what a raise does |
| --- | --- | --- |
| Credit, the pool, an export's room | nobody exactly: a node that lags only refuses or defers | They follow the rating of the tick. |
| The ceiling | the relay and its prover, since it is in the proof's relation | It follows the rating of the segment's own tick. |
| The sizes of messages | both ends of a link, or one is banned | Nothing. They always have room for the highest ceiling. |
| A block's room | every commit: CometBFT's headers bind it | Nothing. It bounds the rating. |
| The heap, the stream's buffer, relays' pieces, builders' budgets for each other | nobody | They grow as soon as the node hears of the amendment. |

**The invariant** is that the rating never falls. So whoever has not heard of a raise takes less than it might, and a proof that was right stays right. That is why a verifier needs only genesis, and why lowering would be another design.

## Options

None of the rejected options was built.

| question | option | verdict |
| --- | --- | --- |
| When it begins | With its block | Nodes hear of a block over several ticks, and operators could not plan for it. |
| | At a stated tick, and void if granted late | A halt would cost a new round of signatures. |
| | **At the stated tick, or 12 ticks after its block** | Chosen. |
| Blocks | Change CometBFT's parameters | Every light client would have to follow those too. |
| | **Keep them** | Chosen. A block already holds 150 s of the first rating, up to 400,000 items. With blocks of 2 s that allows 37 times the rating, up to 100,000 a second. |
| The ceiling | Keep it | Provers need no change, but a network that began at 100 a second could never have a gateway. It is the default for an outside prover. |
| | That of a new genesis at the new rating | A rated network's messages would need room for 8,333 items, not 2,500, raise or no raise. |
| | **In proportion, up to a gateway's 2,500** | Chosen. A rated network's messages stay as they are, and smaller networks' grow to that size at most. |
| Messages | Follow the amendments | A node that was away would ban the peers that could tell it of the raise. |
| Outside provers | Always send larger segments | A prover that knows of no raise turns one down, and its relay then stops, again after each restart. So that takes `--prover-follows-raises`. |

## Results

Each is one run. `scenarios/raise.toml` offers 300 items a second, and raises the rating from 100 to 180 and then to 600, while nodes are killed and wiped around each block and tick.

| run | result |
| --- | --- |
| `raise.toml`, simulated | Every promise kept; 16,015 items accepted. |
| 64 relays in 4 shards, from 100 to 3,000, with a cut and kills across the tick, and then an overload; simulated | Every promise kept. |
| `raise.toml` on processes, with the `free` prover | Every promise kept; 15,519 accepted. |
| The same with the `rated` prover, on 3 shared cores where the lab asks for 4.4 | Only verdicts on timing failed: the cores were 98% busy, and 5,181 items were refused as `prover_busy`. |
| The outside check's `rating-is-raised`, on processes | An overload was accepted at 105 to 112% of 100 before the stated time, and at 105 to 111% of 180 after it. |

`TestARaiseLetsALargerSegmentIntoABatchThatVerifiesOffline` and `TestAProverLearnsOfARaiseAndHoldsEachSegmentToItsOwnTicksCeiling` cover the ceiling. The first once showed the stop that the last option above warns of.

**What does not follow a raise.** The size of an answer to a pull, the pace at which a relay resubmits, the time over which a deal is spread, and the first round's timeout stay those of genesis. The last two matter only above 10,000 and 50,000 items a second.
A wallet still folds bundles no larger than the first ceiling, which matters only below a first rating of 200.
