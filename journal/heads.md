# Serve only what hashes link to the tip

**Problem.** A batch can be replaced before it is witnessed, so its commit does not show that it is the chain's. The next head does, but heads were pruned and lost with their notices.
Each case of a missing head had grown its own way to go on without it, and each had a hole.

| way | its hole |
| --- | --- |
| A builder left sealed *marks* with its relays, and `final` waited for them | A next key could not check them ([bug 134](bugs/bug-134-a-new-key-voids-the-pieces.md)), and 256 later ones pushed one out. |
| It took a notice that over a third of the builders had as witnessed | One honest builder's batch was not enough ([bug 44](bugs/bug-44-replaced-batch.md)). |
| After a leap it asked the others for rivals of its last batch | If they had pruned that height, it served two branches as one ([bug 185](bugs/bug-185-a-chain-spliced-from-two.md)). |
| It kept an unwitnessed batch if a quorum had the same | It could not catch up while they were silent. |

**Decision.** Builders keep every head, and relays the last 16,384. A builder walks down from its tip by hashes, compares its disk with each head once, and serves nothing below where the walk has got to. All four ways are deleted.

| choice | why |
| --- | --- |
| Pages of 256 heads, synced every 10 s and before a notice is pruned | A write for each block would add two syncs to it. The notice has the head meanwhile. |
| The walk is made again at each start, and not recorded | A record would be one more thing for an old disk to get wrong. An older folder needs no migration: the walk reads its notices. |
| Relays keep the heads that they follow or fetch, not of the pieces that they are dealt | A piece has its head already. The heads that matter are those between the last batch that was dealt and the tip. |
| Below a lost head, batches stay on the disk and get 503 | To withhold the new ones instead would stop a builder for good. That was tried for bug 185. |

**Cost,** by calculation. A head is 232 bytes: 2 MB a day at a builder with blocks of 10 s, without a bound, and 4 MB at a relay. A start reads all of them, the newest first.
`final` no longer waits for a mark, which was a round trip and a sync at half of a group.

**What got worse.** A builder used to serve its own witnessed batches below a head that was lost everywhere. It now answers 503 for them. That takes the loss of every builder that had the head, and of every relay's copy.
