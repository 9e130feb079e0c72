# A block once

**The problem.** On 160 real machines, each of 40 builders sent and took in 43 to 52 copies of every decided proposal and its votes, at up to 34 MB/s. Exports share those lines.
CometBFT sends each part and each vote to every peer that is not known to have it, and word that a peer has it always comes too late. The aim is 4 copies and 4 MB/s at the worst builder, with no later decision.

**This is in the product.**

## The design

Every two builders share a stream. A block goes over the streams in **parts** of 64 KiB. Nothing here bears on safety.

**Unasked,** a builder sends its own votes to all, and a proposer sends its signed proposal to all. Each waits until the receiver has said that it is in that round.

- A proposer sends every part to everybody if that makes at most 64 parts in all.
- Otherwise it deals the parts in **stripes** to the nearer half of the builders, who take turns from height to height. Each part goes to one **bearer**, which checks the part against the proposal, and sends both to everybody else.
- A proposer does both if the round has less time left than a pause and two round trips, so that a voter could not ask for a missing stripe in time. It does not if that makes over 384 parts in all.

**Asking.** At most every 40 ms, and as soon as it has a whole block, a builder tells everybody its **holding**: its step, and which proposal, parts and votes it has of its round.
A builder that lacks something for a **pause** after a peer has shown it asks that peer. The peer then runs CometBFT's gossip towards the asker, until that has no more to send.
The pause is the round trip to two thirds of the peers, plus 100 ms, plus 2.5 ms for each part, and at most half of the first round's timeout. Time in which the builder is checking or storing a block doesn't count.
The builder asks one peer first, which is the proposer if parts are missing. After each further pause it asks four times as many.

- A builder may be shown the vote or the proposal of a builder with which it has had no working stream for half a second. It then asks its nearest f + 1 peers without a pause, until the stream works, or a height passes with no sign of that builder.
- A builder that has voted, and has then stood still for two first timeouts, gossips to everybody.

The streams carry these **notes** beside CometBFT's messages. A malformed note ends the stream.

```
note      u8 0, then one of:
holding   u8 0, int height, uint round, uint step, uint the proposal's POL round + 1, uint parts in the block,
          and five of (uint n, [n]): the proposed block's hash, the parts' root, and as big-endian bitmaps the parts, prevotes and precommits held
          the step is 0 before the prevote, 1 after it, 2 after the precommit, and 3 after a quorum's precommits for a block
ask       u8 1, and the same
stripe    u8 2, int height, uint round, uint k - 1, uint first      pass on the parts first, first + k, and so on
ping      u8 3, int stamp                                           once a second
echo      u8 4, int that stamp
```

## The floor

A builder must take in each part and each vote once. That is more than one copy as the audit counts them, since a block also holds the last block's precommits: 1.3 copies for an empty block among 40 builders, and 1.05 for a full block.
The mean builder sends as much. A part has 64 KiB, so bearing one among 40 builders costs 2.5 MB, and the worst builder of a short run is well above the mean.
A decision needs three one-way trips. Stripes add a fourth. Flooding added a poll of 40 to 100 ms to each of the three, and a queue on the line.

## Real processes

The `free` prover, round trips of 20 to 200 ms, and all nodes on four cores of a busy machine. The two versions ran alternately. Each figure is one run's.
*To decided* is from a batch's date, and is the median over the few items whose wallets were followed. Blocks are made large by their proofs, since four cores can't carry a large load too.

| | copies, worst builder | MB/s, worst builder and 10 s | the mean builder's cores | to decided, ms |
| --- | --- | --- | --- | --- |
| **16 builders,** 1 s blocks of 9 parts: flooding | 14.1; 15.0; 13.8 | 9.8; 9.8; 9.4 | 0.151; 0.156; 0.159 | 565; 616; 640 |
| now | 1.6; 1.8; 1.7 | 1.05; 1.16; 1.12 | 0.105; 0.105; 0.102 | 416; 415; 415 |
| **40 builders,** 3 s blocks of 5 parts: flooding | 53.6; 45.4; 61.3 | 4.9; 4.7; 4.1 | 0.082; 0.081; 0.081 | 2,999; 2,786; 2,437 |
| now | 3.4; **4.7; 5.0** | 0.68; 0.67; 1.02 | 0.069; 0.072; 0.076 | 1,288; 1,356; 1,373 |

**With 40 builders, two runs of three miss the 4 copies.** The mean builder had 14 times fewer bytes, and the worst 10 s were a sender's. A run has only 11 small blocks, so each stripe borne is half a copy, and one proposal that is late enough to go directly is over two. That cause is inferred, and not traced.
Sixty nodes are too many for four cores: all three runs with flooding failed their audit, and so did two of the three without. Those two and the last with flooding had a linter beside them, at idle priority.
Two more runs came before the look for cuts was made cheaper, between the first two with flooding and after them. One had 6.3 copies. **The other had no final batch when the lab gave up on its launch,** which takes 40 to 58 s here with either version. [That is the handshakes' doing](#the-launch-that-timed-out).

The scenarios are [16](results/a-block-once-16.toml) and [40](results/a-block-once-40.toml). [A run at full size](a-cheap-block.md#at-full-size) came later.

## What each change gains

The real engine in virtual time, where computing is free: 25 builders on lines of 1 Gbit/s, with the same round trips, and 8 blocks of 10 parts. Only the consensus streams are counted, without TLS. Each row is one run.

| | copies: worst builder; mean taken in | proposal to decided, median ms |
| --- | --- | --- |
| flooding | 28.9; 26.4 | 354 |
| own votes to all, every part from the proposer, and the rest when asked for | 3.1; 1.20 | 321 |
| and stripes, borne by any builder | 1.8; 1.25 | 333 |
| and only by the nearer half: **the design** | 2.3; 1.25 | 297 |
| the design, with CometBFT's `HasVote` beside the holdings | 2.3; 1.28 | 299 |
| *lost:* two bearers for each part | 3.7; 2.16 | 285 |
| *lost:* flooding, with [its parts paced](results/a-block-once-paced.patch) | 15.8; 14.0 | 539 |

The variants are in [one patch](results/a-block-once-trials.patch).

- **Nearly all of the gain is in not passing things on.** Stripes are for the proposer's line: by arithmetic, a block of 2.5 MB to 39 builders is 0.8 s of it, and 10 MB/s over 10 s. Small blocks still go directly.
- **Two bearers** gain 12 ms for twice the bytes. They don't spare the asking either, since with a third hostile, both bearers of one part in nine are.
- **`HasVote`** costs few bytes, but it is 80 messages to each of 39 peers for each block, and says nothing of parts.
- **Passing on after a pause, unasked,** was not built. A builder that is checking a block announces nothing, so all of its peers would send it everything just when it is busiest.

## Under faults

The same rig with 13 builders, of which four are hostile or dead, so that every other vote is needed. *Swallowers* say that they hold everything, and send no part and no vote. With *cut pairs,* twelve builders each lack one stream.
No sound proposer loses a round in any row, with either version.

| proposal to decided, median ms | flooding | now |
| --- | --- | --- |
| four dead | about 360 | 332 |
| those, and cut pairs | about 360 | 303 |
| four silent, and pairs whose streams go silent | about 360 | 423 |
| **swallowers** | about 360 | **762** |
| **swallowers and cut pairs** | about 360 | **603** |
| swallowers, and proposers that take 700 ms | about 360 | 317 |
| swallowers, with round trips of 600 ms | 1,369 | 1,269 |
| a proposer shows its block to one builder, or to half: the worst block | 427 | 1,325 |

**Swallowers cost each block a pause and a round trip.** With 500 ms blocks that would slow the chain. A proposer could learn from holdings whose stripes fail, and deal them none; that is not built.
A proposer that shows its block to one builder comes near to losing its own round, and among 40 builders probably would. It could always lose that by silence.

## Forty builders

The same rig with 40 builders, and proofs that stand for the settlement. The making and the check take what they do on real machines, and the times include the check. Each row is one run.

| | copies, worst builder | MB/s, worst builder and 10 s | proposal to decided, median ms |
| --- | --- | --- | --- |
| 1 s blocks of 8 parts, made in 400 ms and checked in 40; streams flush after 5 ms | 2.4 | 1.6 | 340 |
| after 1 ms: **the product.** Blocks come 1,000 ms apart | 2.5 | 1.4 | 331 |
| with 5 ms, and every proposer so late that it also sends directly; only 12 blocks | **4.8** | 3.2 | 390 |
| 10 s blocks of 42 parts, made in 840 ms and checked in 190 | 2.0 | 0.8 | 528 |
| the same, with four builders 500 ms further away | 2.3 | 0.8 | 547 |
| the same, and four builders send no part, not even as proposers | 4.3 | 12 | 996 |

**No poll is left on the way to a decision.** Each message is sent when it is made, or when the peer says that it has reached the round. The multiplexer's flush is a timer of 1 ms, and with none it would spin on a full line.
The least time for the first rows is about 320 ms: 140 for the two hops of the slowest stripe, the check, and 70 for each round of votes.

**A late proposer sends directly only up to 384 parts in all.** A block of 10 parts was decided after 425 ms that way, and after 319 by stripes alone, since the two share a line. A rated block of 10 s would be 105 MB.
In return, a hostile bearer can cost a late proposer of a large block its round.

## The launch that timed out

Forty builders and 20 relays on one machine make thousands of handshakes as they start, and the lab waits a minute for a first batch. In a launch of 41 s on four cores, a quorum of the builders were ready after 16 s and voting after 33, and the first block came 4 s later.
Handshakes were over two fifths of all that the builders allocated in that run, apart from their heaps' marking. Links that time out meanwhile are dialled again, so a slower machine loses more than its share.
On three cores the launch fails before any builder votes, with 5d0383a8 as with this design. So it is not consensus that is late.

## The race detector

It reported nothing in the engine's tests, in virtual or in real time, nor on 14 real processes with striped blocks, a pause and a kill. Neither run of the tests was whole:
in virtual time the detector itself crashed in seven, and in real time four cores were too few to end them. The tests on modelled lines judge times that hold only where computing is free, so they run only in virtual time.

## Wrong guesses

- **That asking after a pause would do for cut pairs.** Such a builder paid the pause at each step, and asked swallowers first. A block took 1.3 s with four dead, and with swallowers two sound proposers of nine lost their rounds. So a builder that hears of one that it can't hear now asks f + 1 peers all the time.
- **That such a detour could begin at once, and last for two heights.** A builder ends its streams as it begins to sign, so a launch of 40 looked like hundreds of cuts. Its first three heights had 9 to 12 times the votes, and two runs ended at 4.7 and 6.1 copies, though later heights had under 1% of duplicates. A detour now waits for a redial, and ends with the gap.
- **That the log's sync in the background was independent of the blocks.** Its pause of 1 s kept step with them. The test of a write that hangs there needs that sync to find something unsaved, which took 31 s with flooding, and once over 90 s with quicker rounds. The pause now varies.

## The simulator

It charges each builder one block, the votes and 2 KiB for each peer, and deals the parts as a proposer does. Nothing is ever asked for there, and its bearers are not the nearest.
