# Many items under one proof

**The problem.** A proof is 437 times its item, and checking and folding it costs a relay 6.9 ms. A sender of 5,000 items uploaded 657 MB.
A bundle moves the folding to the client. It removes none of it, so each figure here has the client's time beside it.

| question | options | choice |
| --- | --- | --- |
| How does a relay check one? | A new method of `proof.System`, which breaks every outside prover. Or an optional one. | Optional. A prover without it is asked to bundle the one part again: 6.3 ms in place of 1, by the formula. |
| A second path beside the single item's? | A second event and record. Or a list of bodies everywhere. | A list. A single item is a list of one, and its record on disk is as before. |
| Repeats | Refuse the bundle. Leave them out, which the proof doesn't allow. Carry them again. | Carry them, and charge for them. The ledger includes an ID once, and tells a repeat's true height. |
| A copy of a bundle, of which one item has expired | `expired`, as for a single item. | `expires_too_soon`. `expired` tells a wallet that it may sign again, and the other items may be included. |
| A repeat's lifetime, in a bundle with a new item | Skip it, or judge it. | Judge it, so that every relay gives a bundle the same answer. |

## Credit

At 100,000 items a second on 4,000 relays, a quiet relay's lease has room for about 40 items. A bundle can't be split.

| option | verdict |
| --- | --- |
| Let the bucket go into debt | Not built. All relays could take a bundle at once, which is 4 million items. The debt would also stall single items. |
| Draw lots, with the room as the stake | Not built. It keeps the mean with no messages, but refuses most large bundles in a calm network. |
| Borrow as single items do | Not built. No feed gets over half of its builder's part, which is 375 items at the rated load, and a part of a loan is of no use. |
| **A builder lends for the whole bundle, or not at all** | Kept. Builders bound the sum, and the relay's own tokens stay with its single items. A relay that no builder lends to takes only what its lease holds. |

A busy relay's margins now follow the variance of its bundles, or it would borrow for most of them while its own lease ran to waste.

Each row below is one simulated run. The quarter is `large.toml` with 1,000 relays, 10 builders, 4 shards and 25,000 items a second, for 18 s.

| change | load | before | after |
| --- | --- | --- | --- |
| Declare half of a bundle a tick later | the quarter | 16.8% refused: chance bunches ended the calm, and with it the loans | 0.4% |
| Save up for a bundle until the next calm, and not only while a level holds | 8 relays, bundles of 100, an overload | 4,800 `no_credit` | 300 |

[The ceiling](the-ceiling.md) has what other nodes make of a bundle. Bugs [330](bugs/bug-330-bundles-outlast-an-overload.md) and [360](bugs/bug-360-an-overload-of-bundles.md) are what is left.

## What a user sees

From `experiments/gateway/users`: real processes, a devnet with the `rated` prover, items of 300 bytes, no added delay. All share five cores. Each figure is one sample.

| items | upload | `prove --bundle`: wall, CPU | `curl`, `logged` | `curl`, `replicated` | `submit --bundle`, which is the Go client: folded, replicated, all final |
| --- | --- | --- | --- | --- | --- |
| 2 | 132 KB | 0.06 s, 0.06 s | 7 ms | 0.28 s | 0.02 s, 0.41 s, 5.0 s |
| 100 | 161 KB | 0.44 s, 0.64 s | 4 ms | 0.54 s | 0.31 s, 0.63 s, 4.2 s |
| 1,000 | 431 KB | 2.1 s, 5.4 s | 22 ms | 0.19 s | 2.25 s, 0.20 s, 5.4 s |

The last two times count from the send. `replicated` depends on where in a tick the send falls.
