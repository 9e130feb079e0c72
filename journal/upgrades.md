# Does an upgrade keep everything?

**The problem.** [The saved networks](../internal/node/testdata) show that old folders open, but each has six items, and runs in virtual time. Nobody had followed [the changelog's steps](../CHANGELOG.md#upgrading) under load, or run the last release's clients against the result.

[`experiments/upgrade/run`](../experiments/upgrade/run) does both, on real processes with the `free` prover. It takes four minutes on three cores, once the old releases are built.
**No item was lost, no answer changed, and every break of an old program is one that the changelog names.**

## What the script plays

Each relay has a client that asks for `logged` and one that asks for `replicated`, at up to 5 items a second. Networks of 5d0383a8 also take a bundle of 250 each second, and two of their nodes keep that release's outside prover throughout.

| way | the network | how it stops |
| --- | --- | --- |
| patient | 8 relays in two shards, of which one joined by an amendment, and 4 builders | By every step of the changelog. After step 5 it goes back to the copies and the old release once, and then upgrades again. |
| pending | 4 relays and 4 builders | With no wait, and under load. Two builders stop, 3 s later the others, and a second later the relays. Half of the nodes are killed. |

A network of dc2b026 then has order turned on, by a restart of each node in turn, under load. After more load the script requires all of this:

- No item is in two batches. Each acknowledged item is in one, which its story, every node's fates and every builder's list of the account name.
- Every builder serves each old batch with the same bytes as before.
- Batches and evidence that were saved before the upgrade verify as final. So do those that are fetched afterwards, by the new verifier and by the old.
- No node reports damage, a lost item or a ban.

After the pending ways it runs what 5d0383a8 shipped:

| what | with |
| --- | --- |
| the commands of `api.md` | its own binary, and the new one. The new one needs the changelog's `Prefer: attestation`. |
| the commands of `recipes.md`, whose payments must be in the batches once and in order | its own Python client and binary, the new binary, and the new client as well |
| `pay_once.py` and `send_bulk.py`, on books from before the upgrade | the old recipes, and then the new ones, which must pay nothing again |
| [a program](../experiments/upgrade/wallet/main.go) that pays, subscribes, asks and verifies | the old Go client, and the new |
| the commands of `adopting.md` | its application, and its rollup built on the new packages, in new networks |

## Results

One run at e341a194, on three cores that random scenarios shared. Two earlier runs at 77616a83, with no bundles and no outside prover, passed too.

| from | way | acknowledged, and included once | of those, pending at the stop | all ready after the builders' start |
| --- | --- | --- | --- | --- |
| 5d0383a8 | patient | 4,801 | | 2.9 s |
| 5d0383a8 | pending | 5,006 | 135 `logged`, and 795 `replicated` | 3.6 s |
| dc2b026 | patient | 2,899 | | 3.1 s |
| dc2b026 | pending | 1,181 | 116, by that release's one kind of answer | 3.5 s |

The pending ways stop for seconds. Items would expire in a stop that outlasts their lives, which is why the changelog says to wait.

## Played once, by hand

| trial | result |
| --- | --- |
| The pending ways after 14 minutes of load, with builders that had pruned | Both passed, for the last 217 batches. From 5d0383a8, 25,907 items were checked, and 903 had been pending. From dc2b026, 3,298 and 96. |
| A devnet's folder of each release, resumed by the new `devnet` | An old item is final, and the old `submit` works. |
| 5d0383a8's tests of its recipes, through its nginx and HAProxy files, on the new binary | 41 passed, and one failed as it is marked to. |
| 5d0383a8's `./test`, with its example page in a browser, on the new binary | 5 of 56 failed. Two run `verify --checkpoint` on a file with no attestation, two send SIGUSR1 with no `HAND-ON`, and one plays a peer in protocol 8. The changelog names each. |
| What 5d0383a8 had and this release lacks, among flags, public Go and Python names, and the OpenAPI document | No flag or endpoint is gone. `item.Signed.Key`, the default lifetime and Python's default nonce differ, as the changelog says. |
| A network of each release with no chain, killed while its builders were paused and 9 items pending | Each builder has sealed each of the 18 items once. |
| A builder's join that is in the exit queue of 5d0383a8 at the stop | The seat keeps its place, but nothing happens until the request is submitted again, as the guide says of any restart of all builders. The builder then voted within 6 s. The changelog now says to let `roster submit` finish. |
| A planted loss: every relay's folder is deleted at the stop | The script fails, at the 404 for a pending item. It asks for the newest items first. Oldest first, it had not come to that item after 8 minutes, probably since a wiped relay asks the builders for each story. |

## Format 8

`format-8.tar.zst` is from d11e798, and is the first archive with a follower's folder. Between that commit and e341a194, no change to `store`, `index`, `deposit`, `mirror`, the engine or `format` alters a stored byte. That is by reading, and by the archive's tests.
An order's record came later. It is a payment's record of format 1, under a name of its own, and no node reads it.

## Not played

An engine of one's own across the upgrade, and any load near the rating.

## Wrong guesses

The script first checked dc2b026's verifier after order had been turned on. That verifier refuses such a genesis file, as the changelog says, so it now runs before.
The first trial with no chain took the owner's batch for batch 1, though such builders also seal by themselves.
