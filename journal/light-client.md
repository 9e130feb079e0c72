# Builders who have left

**The problem.** A review grew a network from one builder to four. The founder then signed "amendment 2, at height 1", which removed the other three, and all three took it within 0.7 s.
With the true and complete history, `tidewater verify` called the founder's made-up batch final. We had written that a past quorum could mislead a *new* node, and believed that one
which was up to date was safe. It wasn't: every check took the signers from the height that the head itself claimed, so a forger chose its own judges.

This is the long-range attack, and CometBFT's light client was specified against it. [protocol.md](../docs/protocol/roster.md#what-to-believe) has the rules that we took from there,
and [guarantees.md](../docs/guarantees.md#builders-who-have-left) what they do and don't give.

## Where a head comes in

The review showed two ways. Listing every use of a commit gave the rest.

| | what a past quorum could do | now |
| --- | --- | --- |
| an amendment from a peer | take over the roster | taken only above the trusted head |
| `verify` | have anything called final | the same rules, and "Final" only with a checkpoint |
| `--join`, at a restart | take over: the node knew only of its last amendment, and the old set signs the block after that | the disk has a checkpoint, and a history ends with the newest head |
| an old notice that a relay lacks | drop live segments, and end stories falsely | former builders' are believed only by their hashes |
| an old notice that it has | raise the alarm of a fork, and so stop any node | only the present builders can |
| a verdict | say that an included item expired | as a notice |
| a notice for a builder that catches up | give it a false ledger | fetched from the top down, by hash |
| another builder's tip, or votes at an old height | finalize a false block at a new builder | judged likewise; such votes are dropped |
| a title | prove segments in the column of any relay | a segment names its key, and nodes compare that with their rosters |

The first three were shown on real processes before the fix. The others were found by reading, and each has a test that fails when its check is taken out.

## Going forwards

| | |
| --- | --- |
| amendments at rising heights | No cure. An amendment in block h leaves h+1 to the old set, so the forger uses that. |
| `light.Client` | It fetches by RPC and keeps a database. A relay's protocol does no I/O. |
| `light.Verify` | It nearly fits. But it goes by the header's time, which is the median of the *last* block's votes, by wall clocks that nobody has confirmed, and is 1970 in block 1. It checks order and signatures in one call, and a relay must check signatures in a task and decide on its loop, by what it knows by then. The simulator has no headers. And the package links an RPC client. |
| **its rules over our heads, and its functions for signatures** | Chosen. `chain.Trust` is pure, so the simulator runs it too. A test gives both the same heads at the same moments, around each boundary of height, time, drift and period, and they must agree on every one. |

The rules cost 3.6 µs for a notice, beside 6.9 ms for a commit with 40 signatures (one run, on a busy machine). A signature is checked twice only when a notice came before an amendment that it counts.

Nodes don't skip. The light client believes a new set of validators if a third of the old one signed, to spare it the headers between. Our nodes need every amendment anyway, so they go from each to the next, by full quorums.

## Going backwards

The specification goes back only by hashes, one header at a time. But relays take notices in any order, from several peers at once, and a wallet has one head and nothing near it.

| an old head is believed | |
| --- | --- |
| only by the hash in the one above | Exact. But every gap stops what is below it, and catching up takes a round trip for each block. |
| if a third of the present builders signed | Not quite exact: an honest builder may have precommitted a block in a round that failed, and old keys can make up the rest. |
| **if the very same builders signed, and otherwise by hash** | Chosen for nodes. It is exact, and the slow way is needed only just after a change of builders. |
| by a path in an accumulator of all heads | Exact and short, and the right answer for wallets. Builders would have to keep every head's hash for good, and new ones fetch them. Not built. |

A wallet uses the second as well, or one builder's new key would void all older evidence. It then says "Signed", and not "Final".

Heads gained two hashes for this: the parent's, and that of the last amendment. Without the second, a forger could swap one amendment under later true ones, and the victim would follow the true chain with a false roster for good.

## What an offline verifier can know

Nothing that is signed can show that it is the latest. A history that stops before the forgers left verifies as well as the whole one, so genesis and a history show only that *some* builders signed.
The light client believes that for a trusting period, on the assumption that those who leave stay honest so long. The review's founder didn't, and our threat model doesn't ask it to.
So `verify` exits with 0 where a light client would believe, but keeps the word "Final" for a checkpoint. One that was taken after the file needs no such assumption.

CometBFT's checkpoint is a height and a hash, and the header is then fetched. Relays keep no old heads, so ours has all that is needed of one. It also has its own time:
with the head's, a chain that stood still for a whole period could never start again, and with none, a checkpoint left in the settings would be good for ever.

## What we got wrong

- "A title is true for ever" was the idea that let a proof verify with no roster. A title is only a commit, so a past quorum can make one, for any key and term. And nodes took the proof's word for a term that they had not heard of.
  Now they wait for the amendment, which the peer that offers the segment has. It costs 16 bytes in each segment of a relay that came after genesis. The search's `members` family, seeds 1 to 300, simulated, had no failure before or after.
- The first plan was for a restarted node to trust the newest notice on its disk. But `--join` runs before a node knows its role, and so where that notice is.
  A checkpoint beside the amendments serves both roles. It is written when the builders change, and otherwise a hundred times a period, and not with every block.

## What is left

A node that is behind a change of builders, by less than the period, can be misled by those who left; that is the light client's own assumption. It can't notice afterwards, since from where it stands the true chain looks like the forgery.
CometBFT's detector asks several witnesses and stops if they differ. Here that would let any past quorum stop every new node, so we left it to the checkpoint.

## What a check offline rests on

This is the wording of docs/guarantees.md at e9d4227.

**Offline, genesis and a history can't show that anything is final.** A true history can't be told from one that stops before the forgers left. So `tidewater verify` says *Signed* for those,
and *Final* only with a checkpoint. If the checkpoint was taken after the file, at a node that was up to date, that rests on nothing but that node, and on fewer than a third of its builders being hostile.
Evidence from before a change of builders is judged by the heads since then, which `--heads-from` gets from any builder, since builders prune no head. Without them it is *Signed* while more than a third of the present builders are among its signers.
