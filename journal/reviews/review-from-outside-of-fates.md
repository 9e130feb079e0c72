# The outside check of fates, order and the exit queue

Someone who wrote none of the code listed what the requirements and the documents promise, recorded what clients were told while real processes failed, and judged the records.

## What is newly promised

| change since 99d8466 | [promises](../../conformance/PROMISES.md) | played by |
| --- | --- | --- |
| fates and evidence at any node | 65, 66 | `fates-in-churn`, `fates-in-shards`, and every other script below |
| the stream of bodies | 70, 71 | the same |
| order, and `after=` | 72, 75 | the same, and `chained-with-after` |
| proxies and quotas | 73, 74 | `customers-of-one-proxy` |
| fees | 76, 77 | `paying-gets-in` |
| raising the rating | 80 | `rating-is-raised` |
| the exit queue, at its full length | 81, which is new | `exit-queue-in-churn`, `cut-off-through-the-exit-queue` |
| a wiped builder's catching up | 82, which is new | `wiped-builders-catch-up` |

## What it found

| | |
| --- | --- |
| [bug 475](../bugs/bug-475-a-wrong-expiry-hid-an-item.md), closed | One wrong answer in over 400,000 fates: `never` of an included item whose expiry was misstated, at a builder that was catching up. |
| [bug 476](../bugs/bug-476-many-old-stories-at-once.md) and [bug 477](../bugs/bug-477-only-a-new-builder-in-reach.md), open | They cost time, and 99d8466 has both. |
| the check itself, three times | It could not read a new field of a Beat, so nothing ran. The seven scripts with a tap had given no verdict since a09c6767, and nobody had noticed. And the tap took a relay's first question after an `introduction` for a hello, and died with "a node's hello is not signed". Cutting a relay off while a builder is replaced showed that before the fix, and not after. |
| the changelog | It did not say that an older `verify` calls a true batch with links not valid. |

No record shows a loss within the fault model, an item out of order, or a body skipped with no gap.

## What was played

All are real processes, with 3 to 10 relays, on five cores that were 80 to 97% busy. So the records judge safety, and **say little of deadlines**: rows 66 and 71 were not judged.

- **The exit queue.** Through random kills, power cuts, pauses, cuts, wipes and rollbacks, a seat changed hands 261 s after the request, and the chain then went on with the new key's vote.
  A relay that had missed the removal of two builders of four, and then met only those on old disks, called nothing `replicated`. They were honest, so that is weaker than a forgery.
- **Catching up.** Each builder in turn lost its disk, and was killed again as it fetched. It passed `/syncz` in 5 to 9 s, and then served each of some 150 batches.
- **Older scripts, with clients for fates and bodies added:** rolled-back and wiped builders, lost batches, former builders, and hostile members.
- **Both wallets** sent bundles, alone and in order, through the same faults. Each ending that they reported agreed with the batches. That script imports the product's clients, so it is not in `conformance/`.
- **Upgrades** from dc2b026 and from 99d8466, by the changelog's steps, after the old release had replaced a builder. The ID and each batch stayed the same, and every node told one fate for each old item.
  Then bundles, the stream, a raise, a quota, turning order on node by node under load, and wiping a builder and a relay all worked.
- **dc2b026's documents.** Its commands for the API, the roster, the stock nodes' application and the prover work with today's binary, as does its Python wallet. The roster's rehearsal now takes 15 minutes, because of the queue.
  Its own binary submits to an upgraded network, and refuses a new genesis file. Its rollup example and its installation commands were not tried.

## Corrections and void runs

- The new judge of fates first blamed a relay for repeating a `never` that it had given for a wrong expiry before the item reached it. The API allows that answer, and says that it never changes. The judge now goes by that node's first such answer.
- The scripts' judge does not know `fee_too_low`, so a run with a market under random faults had to be told of it.
- For ten minutes the machine had no free memory, and the checker itself stood still for up to 136 s at a time. Four runs missed deadlines then, and gave no wrong answer. They were played again with the same seed.
- Played again, `exit-queue-in-churn` showed a final story turning into a 404. The rig was at fault: a power cut after a rollback emptied the restored files, since its disk had not seen them synced. The relay reported the damage. The rig now takes a restored folder for synced.
  That run also had 49 of bug 476's 503s, where its mark allows 40. The mark was not widened, so the script can fail on it.

## Repeated at 545bcbc9

All 26 parts ran at once with a fresh seed, 899115, on cores that were about 97% busy. None showed a loss or a wrong answer. Seventeen passed, seven got no verdict on deadlines, and two failed:

- A network rated for 60 items a second accepted 128% of that for 10 s, just after every relay had restarted. That fits [bug 84](../bugs/bug-84-over-the-rating.md).
- In `two-builders-lie` stories ended late. The checker and its tap had stood still for 112 s in all, in a run of 128.

On quieter cores, with the same seeds, `exit-queue-in-churn` passed with the mended rig. `two-builders-lie` had no late story, but failed row 23 for one `not_ready` in 1,020 submissions, which has not been traced.

## Again, after the last fix

At 457b469, with seed 810855, on cores that were about half busy, 24 of the 26 parts held. None showed a loss or a false answer. The other two failed, and were not played again:

| part | what broke | what the record shows |
| --- | --- | --- |
| `fees-and-a-raise-in-churn` | Row 75: after a cut of 7 s, 121 items were one batch ahead of earlier ones of their relay. | Every pair is [the third exception to order](../../docs/guarantees.md#order): the earlier item was not `replicated`, and one logged after it was near its expiry. The check allows no exception. So a plain cut meets that case, if some items are short-lived. |
| the same | Row 22: 32% of the rating was accepted in the worst 10 s (bug 511). | Three of the four relays restarted in or just before those seconds. Not traced. |
| `two-builders-rolled-back` | Rows 20 and 23: 14 refusals, and 3 requests with no answer (bug 512). | A relay had followed a replaced branch, and took 3.5 s to stop and start itself again. |

[The long tier at fdba9dd](../results/long-fdba9ddecb93.txt) failed two of its 38 steps: `conformance` by [bug 510](../bugs/bug-510-an-old-never-was-repeated.md), and `restored` by [bug 406](../bugs/bug-406-vouchers-wait-for-a-late-backlog.md).
With the first fixed, `hostile-shards` passed in one run.
