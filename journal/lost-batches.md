# Going on without a batch

*Since then, tags in the notices have ended the barring of items ([bug 18](bugs/bug-18-a-lost-batch-bars-other-items.md)), and the wait for a slow builder has changed ([bug 17](bugs/bug-17-batches-given-up-while-served.md)).*

## The problem

The next batch depends on which items the last 130 s included, and only batches say that. So when every copy of one was lost, the chain halted, and the way back was a new genesis.
We had called that a price. A review showed how cheaply it is paid: a builder takes a notice first and fetches its batch afterwards, so three lost disks of four are enough. That was the
untraced failure of `TestOldDisksDoNotBringBackAnOldSetOfBuilders`. It halted in 7 of the review's 48 runs, and `tidewater forks` ended that way in 25 to 40 seeds of 100.

## The options

| option | why not, or why |
| --- | --- |
| take a notice only once its batch is on the disk | It cures that test and not the fault: relays hear of a batch whatever one builder does, and every disk can still go. |
| derive the batch again from the mesh | Relays drop its segments when they hear its notice. |
| put the included IDs in the notice | 6.4 MB a block, to every relay. |
| wait until its items have expired, and go on | The chain stands still for 130 s, and the next census then denies that they were included. |
| an operator's command that declares the loss | The builders can tell as well as any operator, and forty operators take hours. |
| **the head says what is lost, and what could have been in it is treated as too late** | The chain moves at once. It costs 24 bytes a head. |

## The design

Each head has the latest expiry of anything included so far. If a batch is lost, an item that expires after its head's figure can't have been in it, and is as safe as ever. No other is included again, and
no census speaks of it. We first used the horizon for that bound, which needs no field. But then losing an empty batch would cost 130 s of items, and with the field it costs nothing.

**Who may say that it is lost?** If a proposer's word did, it could censor two minutes of items. So the loss is derived like any other field: a voter comes to it only if it lacks the batch
itself, a quorum say that they do too, and nobody supplies it. A quorum synced that batch before they voted, so the two quorums share an honest builder, and only a lost disk makes that one deny it.

**Deriving needs agreement.** Builders that lack different things derive different heads, and would halt in a new way. So skipping is local and can be undone: until a head with the loss is final, the
keeper goes on asking ([at first too eagerly](#a-builder-that-doles-out-the-history)). The head also has the loss's height. Without it, a builder that started later would meet the same gap, guess a
later bound from the notice above it, and disagree with the rest.

**A part of a notice is enough.** With shards, relays hold only parts, and we had thought a part too little to go on from. Consensus needs only the head and its commit. The other shards' segments
stay in the pools, and a later batch settles them as repeats. Taking that case out removed code from the engine.

**What it costs.** For up to 130 s, short-lived items can't be included. Relays reject them once they know, and the stories of those that they had accepted never become final.
A builder that keeps running with the lost batch in its ledger, but not on its disk, disagrees with those that restarted. If each side is a third, the halt lasts until it is restarted too.

## A builder that doles out the history

In seed 5061 of `forks --hostile` every honest disk was lost, and the hostile builder answered some requests for old batches and sat on others. Builders had to lack exactly the same to derive one head, so each batch that turned up
started the ledger again, from the oldest batch, at 3 s for every four that were withheld. Nobody voted meanwhile. The missing invariant was that **nothing that turns up may take a vote away**.

| option | why not, or why |
| --- | --- |
| stop asking, once a loss is found | The hostile builder gives each a different loss at the start, and they never agree. An honest builder that comes back with the batch would be ignored. |
| rebuild the ledger on the side, and vote meanwhile | It can still hand one voter a batch before each round. |
| vote for any loss, once one has been found | A hostile proposer could stretch an old, small loss to the tip. |
| vote for the loss of any batch that the voter had to fetch | It can't tell an honest supplier from a hostile one, so a batch that an honest builder has could be given up. |
| **vote for any gap that the voter has had since it found the first, and fetch what a proposer has** | All that is above the lowest first gap is on an honest disk, so everybody gets there. From there on, every honest proposal suits every honest voter. It concedes only what a quorum had lacked. |

The ledger now takes batches in from the top of its gap, and is never rebuilt. The search for a loss goes downwards, and stops at the first. A builder that supplies everything, but each at the last moment,
would still hold that search for 3 s a time, so after 10 s nobody waits for it. Then an honest builder on a very slow line could see old batches given up that it had: we chose the chain's going on.

Our first three tests of this passed on the old code. Their hostile builder gave too much, and the backfill fetched the whole history, or gave nothing. The fourth gives one batch whenever a builder is about to vote. The old code had not resumed
after 90 s, and the new does in about 10.

Builders still answer 404 for batches below a lost one that another builder has. The backfill can't tell a hole from the end of what anybody keeps, and below a lost notice it can't check a former builder's.

## The other halts

| the chain stands still because | it goes on |
| --- | --- |
| builders are locked on a block that no log has | when operators delete their votes. This was documented, and worked, but the status said nothing and no test ran it. |
| a quorum's precommits survive, and their block doesn't | likewise. We found it when the test for the row above hung, because a third builder had had time to sign. Nothing is proposed in that state, so nothing was refused, and nothing said why. |
| a builder in doubt waits for one that never answers | with `--give-up-on`. The old advice was to start the absent one's key on an empty disk, which nobody can do with a hostile builder's key. It is not automatic, since it trades a halt for the chance of replacing a batch that only the absent one has. |
| a builder has no relay to hear out | by itself, on the word of a third of the builders that have. Relays leave a builder for ten minutes when its word doesn't reach the others, which is also what they see when the others crash. This stopped 3 of 39 seeds in [the first run](votes.md#forks) of `forks --hostile`. |

## What the runs showed

The review's 48 runs did not halt on the old code on our machine, in two tries, so the tests of this page lose the files on purpose. On the new code its first 48 runs had no halt, and one failure of another kind:
a builder with an old roster looked up its own place in a newer commit, and recorded a neighbour's precommit as its own. It now checks the signature. After that, 144 runs passed.

In 48 more runs at bde410a, on an overloaded machine, none halted, but in one a restored builder signed a prevote for a second time. [The third way to start signing was too easy](restored-builders.md#a-prevote-signed-twice-once-in-240-runs), and with that mended 96 more runs passed.

[votes.md](votes.md#forks) has the runs of `tidewater forks`.

## The guarantee, and its argument

This is the wording of docs/guarantees.md at e9d4227.

*If every builder loses a recent batch,* it is rebuilt from the relays. One honest builder, under any key of its seat, and half of its relays with their disks, are enough; in a small network, a third are for a small batch. [Bug 26](bugs/bug-26-a-final-batch-is-gone.md) says which batches those have.

*If every copy of a batch is lost,* the chain goes on without it as soon as a quorum have said so, which hostile builders alone can't bring about. Every later head, and every node's status, names the loss.
**That costs no item that was not in it,** and includes none twice: a notice has a tag for each included item, and one honest relay in each shard can give the builders those back, from its disk if it has restarted.
While some shard's part is at none that is in reach, nobody can tell which items the batch had. The chain then goes on, but includes no item that expires as early as one of those could, by the status's `lost_until`. Relays go on carrying those that they had accepted, and refuse others with 503. When the part turns up they are included; if it never does, they expire.
No census can deny an item that expires as early as that, so builders do so by the tags. Without those, its story stays `undecided`. Nothing is given up while it keeps arriving, for up to 45 s, and a batch that takes longer still comes back in the end. A hostile builder that alone has the history, and doles it out, can hold the chain up for that long, and for as long again if the relays don't have the tags at hand. Hostile relays can add 15 s to each.
Stories that were final stay true, though the batch that would prove them is gone. Builders answer 503 for that batch, and for any item that they can't find.
