# The chain

## The problem

An item is carried "until it is included or expires", so 4,000 relays need a word that they can trust, at 200,000 items a
block, for about 0.2 MB/s and a hundredth of a core each. The builders need to agree on a 60 MB batch without sending it,
and none of this may delay the coverage of new items. [Section 13 of the protocol](../docs/protocol/chain.md) has the
rules. This page has the reasons. Every figure is from a shared 32-core VM that other work kept busy.

## What a notice names

| a rated notice lists | bytes, with a commit of 90 KB | a relay's work |
| --- | --- | --- |
| item IDs | 6.5 MB (arithmetic) | an index of every item, which relays don't otherwise keep |
| 4 bytes of each ID | 0.9 MB (arithmetic) | the same, and one item in 20,000 is mistaken for another |
| segment digests | 2.3 MB (arithmetic) | none per item |
| row roots and bitmaps | 0.1 MB (arithmetic) | needs every digest in a row, so one expired or rival segment spoils it |
| **bitmaps, and 4 bytes of each digest** | **371 KB (measured), or 37 KB/s** | eight multiplications a segment |

Naming segments works only if a batch leaves nothing in them. So the proposer chooses whole segments and a time, and the ledger
derives the rest. That also made vetting one comparison: a forged item fails the proof, and an expired, repeated or
omitted one gives another head. The price is that the proposer can't pick by fee within a segment. A block holds twice the
rated load, so for now nothing competes.

`go test ./internal/format/chain -run '^$' -bench RatedBlock -cpu 2`, with 200,000 items in 68,000 segments and 800,000 in the ledger:
deriving takes 227 to 248 ms, encoding the file 33 to 38, and applying it 143. All of it is beside the builder's loop. The
first version took 404 and 344 ms; a quarter of that was looking up, in a map, heights that could have been in the list.

## "Expired", for good

A relay that is cut off until its item expires never has that segment settled. But the sender may have given the item to a
second relay, and the notice doesn't list items. "A finalized batch is later than its expiry" therefore doesn't make `expired` true.

| option | why not |
| --- | --- |
| never call it final | the commonest reason to ask is a halt, and the answer would never come |
| a filter of IDs in each notice | 200 KB more for every relay, for a rare case; and a hit settles nothing |
| a proof of absence from each batch in the item's life | up to 60 proofs an item |
| **a census: each head commits to the included items that expired since the last** | one opening of 2.4 KB, only for those who ask |

`TestARelayThatWasCutOffLearnsWhichOfItsItemsWereIncludedElsewhere` has both endings. Censuses are kept in memory only, about
100 s of them at rated load. A relay that is away for longer is left with `expired`, not final, which is unhelpful but never wrong.

## How much of CometBFT

The plan was `node.NewNode`. Reading it gave three reasons against. Its transport can't be given a dialler, so no partition could be
applied without root. It redials after seconds, while the chain waits. And joining after pruning means state sync, which needs RPC
servers, a light client and a trusted hash.

So `internal/world/engine/comet` runs the consensus state machine, its reactor and its log unchanged, and nothing else. Since the validators are
fixed and blocks execute nothing, one signed header is CometBFT's whole state. Its stores are in memory, rebuilt from the newest notice;
that one path is restart, catch-up and joining. The cost is a 150-line switch, which leans on the reactor calling few of its methods.
A change of validators would need more.

On real processes, 40 builders and 20 relays with round trips of 20 to 200 ms, 10 s blocks, 100 items/s and the `free` prover: at the
builder that we looked at, the six batches were applied 0.65 to 1.0 s after they were sealed. No builder used more than 0.09 core.

A one-off run of four real engines in one process (pipes, disks in memory, no proof check) applied batches of 204,000 items 0.8 to 1.3 s after their time, and one of
399,000 in 2.7 to 3.3 s. The slowest was a builder that had to fetch every body. Neither run shows 40 validators and rated batches at once.

## Time

CometBFT's block time lags, so the batch has its own. It is judged when the *proposal* arrives, not when the block has come and been
queued. A block that a quorum once prevoted for is exempt. Without that exemption `TestABlockLockedBeforeACutIsFinalizedLongAfter`
halts, as it should. Its first version often passed anyway, because the newcomer locked on the block without vetting it.

The allowance grows by a tick with each failed round, or a network with over a second of delay would never finalize.
So a hostile proposer in round r can backdate by 2 + r ticks. An honest one is never off by more than its clock.

## Not signing twice

*This was the first design, and it could fork. [restored-builders.md](restored-builders.md) has what replaced it.*

A builder can't tell an old disk from a current one. Sitting out two heights after every start would be safe, and would halt the chain
for good after a power cut. So each start asks the others what it has signed. With the answers ignored,
`TestABuilderThatForgetsDoesNotSignTwice` fails every time. Running the tests in a loop on a loaded machine found three things:

1. *Signed twice, 2 runs of 32.* A wiped builder voted as soon as everybody had answered, at a step for which its last life had signed
   and not sent. Nobody held the first vote, so no harm could come of it, but there was no need either. It now sits out that height, unless
   the chain halts without it.
2. *Halted, 9 runs of about 100, and none of 120 after the fix.* Two wiped builders got their own old prevotes back by gossip before they reached
   that step. CometBFT leaves the step only when a vote is added, and had none left to add. A session that doesn't sign now refuses its own prevotes.
3. *Halted, by design.* A test killed one builder of four before another had cast its first vote. A new builder looks like a wiped one, and the
   dead one might hold its vote, so it rightly kept silent. The tests now wait for every first vote before their faults, and
   `TestAWipedBuilderStaysSilentWhileAnAbsentOneMayHoldItsVote` demands that silence.

Two limits remain. If a builder's vote is held only by disks that are lost with its own, and the chain needs it, it signs that step again:
a test that wiped two builders who were each other's only witnesses showed it in 31 runs of 32. The other choice is to halt for ever, and
the first vote no longer exists; that case stays in the test, which demands progress and no fork. And a rollback goes unnoticed if every vote that it forgot reached only builders that don't answer.

## The scenarios

| run | result |
| --- | --- |
| `inclusion.toml`, real processes, first try, machine 97% busy | **failed** on lateness, refusals and link counts; each of 27,495 items was still included once |
| `inclusion.toml`, real processes, machine 55 to 88% busy | passed: 30,159 included once, none expired, worst wait 2.64 ticks |
| `crashes-chain.toml`, real processes | passed: 51,077 of 51,099 included, 22 expired, worst wait 2.71 ticks |
| both again, after the fixes above | passed: worst waits 2.68 and 3.13 ticks, with 0 and 22 expired |
| `rehearsal.toml`, simulated | 1,198,978 included, none expired, at most 269,339 pending; it failed the mesh's bounds on bytes and links |

All at the `rated` profile. Nothing in the chain changed between the first two. Pending peaks a third above one block's worth because a block
leaves out the last three ticks and takes about two seconds to become final and known.

The simulator's model (`internal/lab/sim/chain.go`) uses the real proposals, ledger, notices and verdicts, but no votes: a block is final nine trips and 3 µs an item
after it is proposed, once a quorum is connected. It can't find a bug in the engine, in fetching or on a builder's disk. The tests in `comet` run those on real engines.
