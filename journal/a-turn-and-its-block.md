# A turn and its block

**The problem.** The first timeout suits one interval's load: 1.2 s at full size. After a halt a proposer took a full block all the same, and lost its turn. Timeouts then grew, and shrank again at the next height.
On 160 machines each block of 390,000 items first lost one to three rounds, so the backlog drained at under 50,000 items a second. It is [bug 2122](bugs/bug-2122-a-backlog-costs-honest-turns.md), and part of bug 2120.

**The invariant.** A block is never larger than its turn has time for, and a turn has the time for a full block whenever the budget of turns can pay for that.

## What was chosen

| part | where | what it does |
| --- | --- | --- |
| a longer round | `Budget.Expect` | A round allows 12 µs for each waiting item, up to a full block: 5.2 s. That comes out of the slack, so the 110 s stand. A builder that is catching up holds too little to judge by, and goes by the rating and the last block's age. |
| a smaller block | `Sizer` | Every builder times each draft, its own and others'. A proposer takes what the rest of its turn has time for, and dates the block by the same figure. |
| late rounds | `Sizer` | Its own overrun halves a builder's next block. So does a large good block that fails, but once a height, and only to a quarter, since hostile proposers can stage that. Neither goes under `LeastBlock`. |
| a second try | `Validator.Propose` | A draft that is too old for a vote is made again in the same turn, if there is time. One that is still held when the turn ends is sent. |
| quick passes | `comet` | A builder that is not ready passes at once. In any builder's first turn that costs two votes, and grows no timeout. |
| stripes | `validator/stripes.go` | A voter that lacks over 16 MB asks many builders for a part each. They answer from what their pools held, before they have derived the block. |
| the vote | `Builder.Holding` | It takes one turn of the loop, of 0.8 ms for a full block, where it took 32. It ends 750 ms after the check's time. |
| the choice | `builder/share.go` | Arrays in place of maps, and a heap of the origins' queues in place of a sort. What the last block owed goes first. |

## Numbers

Only the choice was measured alone. Each other part has a test that fails without it.

| | before | after |
| --- | --- | --- |
| choosing from 24,000, 200,000 and 400,000 segments, on one core | 34, 460, 625 ms | 17, 177, 277 ms |
| 160 real machines, `builders-away`: rounds that a large block lost | 1 to 3 | 0 |
| the same: the time for a block of about 380,000 items | about 8 s | 2.4 s |
| seven real builders on one core: failed rounds | 23, for 29 blocks | 4 to 6, for 34 to 49 |

The run on 160 machines is one run, with the other cures of bug 2120, and a backlog of 670,000 since relays now refuse. Its builders took 572 ms to choose and fold a full block, and 201 ms to draft it.
Two rounds failed before its first block. One had the block from before the halt, which was too old for those who returned. The other was a pass, of 374 ms.

## What was not chosen

- **Only shrinking blocks, as Aptos does.** By arithmetic, a block costs about 0.7 s of votes whatever its size, so small ones drain more slowly. Each halving also adds blocks beyond the two that are promised, and hostile proposers could order it by keeping silent.
- **Choosing from one block's worth.** A trial cut each origin's queue to a level, and took 369 to 592 ms. It cuts before it knows what is in reach, in sequence or available, so hostile relays could fill that window with what no block can take. It also goes by rows, which an origin chooses.
  So the choice still passes over the backlog, off the loop. Each further segment costs 0.5 µs, and admission bounds their number. The step on the loop copies pointers, in 8 to 16 ms for 400,000.
- **Keeping a late draft under a new date.** The proof, the census and what has expired all follow from the date, so that is a new draft anyway. A second try also gets to take less.
- **Taking the backlog oldest first.** An origin chooses its rows, so a flood would always be oldest. Within what the last block owed, origins still share max-min.
- **Closing [bug 57](bugs/bug-57-private-blocks.md)** by taking little that came after a height's first unavailable proposal. One hostile proposer could then keep a whole halt's items out of the honest block that ends it. We did not build it.

## The longest wait, with a backlog

A full block is shared among the relays, so the oldest item may be in the backlog's last block. Relays accept 125% of the rating for 30 s and two intervals, which is 800,000 items at full size.
With no slack left, a round takes 1.9 s, and has time for 240,000 items at 5 µs each, of which 38,000 are new. So three more rounds follow the first. The budget now keeps those 5.7 s back from its slack.

It does so only if that is at most half of the slack, and leaves the spare rounds (`CoversBacklog`). `roster raise` refuses a rating at which it can't: with 40 builders and blocks of 1 s, over 58,523.
`genesis` does not, since it would refuse networks that exist. **With 40 builders, blocks of 10 s and a rating of 20,000, the backlog is not covered:** 39 would be. All of this is calculated, and no row of 13 hostile turns was played at full size.

**The highest rating** was two intervals to a block, though a block can take far longer than a short interval. A block must now also hold 5 s of it. A raise that was granted before stays in force, and messages keep their room for it.

## Wrong guesses

- We took the drafts for the main cost of a turn. They are spread over the cores, and choosing is not, so on eight cores a turn is nine drafts and not three.
- We first kept back all the slack that a backlog could use: [bug 2220](bugs/bug-2220-a-reserve-took-all-the-slack.md).
- A skipped turn counted as an overrun, and cut that builder's blocks to one item's room, which took 17 heights to grow back.
- A second try was made whenever any time was left. It then outlasted the round, so voters took its proposer for silent and let no timeout grow: with drafts of 5 s a block took 100 s in virtual time, and now 23 s.
- We took the proposer's line for the limit on returning builders. Its budget for each caller is the lower one: 3.3 MB a second, so one full block put a voter in debt there for over half a minute.

## What it costs

- While a backlog waits, a proposer that is connected and silent costs up to 5.2 s, where it cost 1.2 s.
- While a flood fills the blocks, what it has left over goes first. Other items then wait until a block has owed them, and are in the second block.
- Smaller blocks make [bug 28](bugs/bug-28-a-backlog-after-a-halt.md) worse where builders are slow, or after a hostile round.
- The simulator's chain has neither the longer rounds nor the measured sizes.
