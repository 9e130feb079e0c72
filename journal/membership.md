# Members come and go

Starting a network among three organisations worked. After that, adding a relay or replacing a leaked key made a new network, and moving a node meant
restarting everybody. The aim was to change the roster on a running network, at no cost to one whose roster never changes.
[protocol.md](../docs/protocol/roster.md) has the rules, and [operations.md](../docs/operations.md#changing-the-roster) the commands.

Genesis fixes the *seats*, which are the grid's columns and the rings' places, and the chain says who has them. That much was plain. The hard part was the proof.

## Whose column is it?

A fold adds a segment only if its origin signed it. That is what keeps one relay from making another look like a cheat, or spending its credit. The key came from genesis,
which the relation has built in. Now it changes, an aggregate must still verify offline, and nodes hear of a change at different moments. These were weighed on paper; only the last was built.

| the relation | why not |
| --- | --- |
| has the roster's root in its statement | Two honest peers then disagree for seconds at every change, and for as long as a partition lasts. Either each refuses the other's proofs, or old roots stay acceptable, and a removed key just uses one. A verifier needs the history. |
| checks a lease that the chain renews | It is the only way for a proof to know that a key is *still* good. But a halted chain would stop every relay, and the mesh is promised to go on without it. |
| checks only that the key named in the segment signed it; nodes check the rest | Any member could then prove a rival for any column. That weakens a network that never changes. |
| never reuses a seat | Each new key burns a column, and the seats run out. |
| **checks a title: that the chain once gave this key the seat, for term n** | A title is true for ever, so every prover agrees, whatever it has heard. |

A title can't say that a term has ended, so that is left to the nodes. A segment names its term, and is *void* if the seat was in another at its tick. A void segment is not made live,
its cell is still wanted, and its bearer is not blamed, since it may only be behind. Only a seat's own earlier holder can make one, and it needs an accomplice with a link.
A node that is behind took the proof's word for a term that it had not heard of, so that a newcomer's items could cross it. [That was a mistake](light-client.md#what-we-got-wrong).

The design had said that a seat is reused only when its last segments have expired. With terms there is no need: each tick of a seat is exactly one term's.

Term 0 takes no room: it shares a number with the demand on the wire, a word with the tick in memory, and is left out of the digest. A later term pays for one more input in each fold,
which is what a title would cost if it were proven once and then folded in. That has not been tried with a real prover. One behind the socket is sent the amendments, and checks them from genesis.

## What the chain carries

The signatures on a request are 3.7 KB each, and an admission needs 27 of them at full size. Relays never see those. Validators check them, and the head has only the new entries, at about 55 bytes a relay.

The entries are *in the head*, and not under a hash in it. With a hash, a builder could adopt a notice whose amendment had died with its only holder, and nobody could ever vote again.
As it is, an amendment is just its block's certificate, and the code that checks one was there already. Every later head counts the amendments, which is how a node finds that it missed one, with nothing added to a beat.

Against replay, a request names the roster that its signers saw. The first idea was a serial number for each seat. A thief could have kept that moving, and so have voided each request for its removal before the builders had signed it.
So the builders' requests are voided only by their own changes, and go first in a block.

The network's ID still hashes the first members, because they are what everything later is checked from. It is later changes that stay out of it.

Every node keeps every certificate, at 90 KB with 40 builders. One hostile member could have added one to every block, 780 MB a day with 10 s blocks, so members' own requests are paced to 96 a day.
That is a bound, and not a cure: a thousand amendments are 90 MB of a relay's memory. If heads had a running hash, only the last commit and those that change the builders would be needed.

## Builders

CometBFT has an update in block h take effect at h+2, so the old key is needed once more. A builder's links therefore change by height, and not by tick as a relay's do:
with three builders or fewer, an outage across a named tick would have cut off a key without which no further block could be made.
A starting builder works out the proposers' priorities from the roster alone, and a test compares them with what CometBFT came to block by block.

The argument about [old disks](restored-builders.md) counts builders, so it needed to know which. They are those who vote after the highest block that the builder has been shown.
It signs nothing while that block counts an amendment which it lacks, and when the set changes, every witness is heard afresh. A builder with a stale idea of the set has missed a notice,
which is the case that relays and witnesses were already there for. What is new is the usual limit of such chains: a past quorum's keys can show a newcomer a false history. They could do [much more](light-client.md).

## What was measured

| | |
| --- | --- |
| an unchanged roster | `crashes-chain.toml` and `inclusion.toml`, simulated, gave the same reports before and after, byte for byte |
| `membership.toml`, real processes, `rated` | 16 relays and 4 builders, twelve changes among six faults: every promise kept, p99 1.67 ticks |
| `turnover.toml`, simulated, `rated` | 400 of 4,000 relays replaced within the minute at 20,000 items a second. All 1,151,924 accepted items were included; p99 3.27 ticks, and the worst 4.53 |
| the search's `members` family | seeds 1 to 1,000, simulated: none fails, after the two fixes below |
| a healthy network of 16 processes, 45 s | no warning, and no link ended after the first second |

The rolling upgrade's two versions differ only in their numbers, since there has been only one. It tests the agreement and the restarts.

## What went wrong

- **A vacant seat is not just a dead relay.** In the guide's own rehearsal, 3 relays in 5 seats all fed builders 0 and 1. The other two had no feed, so they never heard the chain's height and never voted,
  and they dialled full relays for ever. The simulator doesn't model votes, and the random search had not seen it. Now a builder that no relay would choose is given one.
- CometBFT panics when asked for the vote of somebody who is no validator. A new builder asks that about itself. The first run on processes found it.
- When the only builder changed its key and stopped at once, its relays had not heard of the block that put the new key in force, and refused the one node that could tell them. A relay now lets a builder's next key link while the seat has no link.
- A builder that was starting refused its services for a moment, and its peers logged that as a warning.
- Of the family's first 1,000 seeds, 7 failed, each by refusing more than 0.1% of the items. Five were a relay that went on refusing for half a tick after its disk had room again, and needed no change of roster;
  now one item at a time tries the disk. Two were a relay, alone in its shard, that lost its builders for a moment and then waited 3 s for relays that it had been doing without.
- The first test of old disks forbade any second signature, and failed on a busy machine. Three disks were lost with votes still on their way, and a vote that nobody holds is as good as never made.
  The test now asks the surviving builder what it holds, and excuses only the rest. It also requires that nobody signs at all by the old roster.
- A relay that asks to leave, and is then cut off, doesn't know when its term ends, and what it accepts afterwards is void. Voiding only after a removal would let a leaver frame its successor.
  So the procedure stops the relay first, and [`roster sign` later came to insist on that](operators.md#leaving).

## A failure that was open

`TestOldDisksDoNotBringBackAnOldSetOfBuilders` sometimes halted, because the one good disk had the last notice and not yet its batch. The chain now [goes on without a lost batch](lost-batches.md).
