# One call that pays

**The problem.** In a halt of 300 s, 159 of 216 payments expired, and each needed its payer to sign again. Doing that safely took a recipe of 89 lines, or 166 in bulk.
Both recipes stopped at the first expiry, and both signed again on one node's `never`. So one lying relay could make them pay twice. [docs/paying.md](../docs/paying.md) has the call that replaces them.

## The record

| option | |
| --- | --- |
| SQLite, as the recipes had | Go's client would need a database, and a paused process would hold the lock. |
| one file, appended to under a lock | The same lock, and a torn last line looks like damage. |
| the item with its proof | 131 KB for each item, where the item has 107 to 512 bytes. And the loser of a race has signed an item that is in no record. |
| **numbered pages, each made by a hard link, with the item alone** | Chosen. The link is a compare-and-swap. An item is recorded first and signed afterwards, and the same bytes are signed again after a kill. |

A reader syncs the folder too. Otherwise it could send an item whose writer was killed between the link and the sync, and a power cut could then take the page.
Each page has the item's ID. Without it, a flipped bit in the item asks about another item, which is truly `never`.

## Whose `never`

| option | |
| --- | --- |
| verify it | Builders' denials have MACs for one relay, so a wallet can check none. It could fetch and verify every batch of the item's life: 660 MB at the rated load, with a verifier that Python lacks. |
| one node's word | A lying relay passes the item on and says `never`, as often as it likes. |
| every node that the wallet has | One dead relay stops all payments, and a wallet with one address is as before. |
| **more nodes than may lie** | Chosen: a third of the builders' seats, over a tenth of the relays' seats, or one node that the caller names as trusted. |

Roles come from the caller, since a relay can call itself a builder. Counts come from the seats in genesis, since only nodes could say which are taken.
**That has a price.** A wallet with one address works only on a network of up to 9 relay seats, unless it trusts that address. And if genesis gets thousands of spare seats, only trusted nodes will do, until wallets verify the roster or builders sign a `never`. A quorum's signed `never` would let one address be enough.

`included` needs as many, or a liar could drop the item and have it recorded as paid. A liar's `pending` is met by sending to the next relay whenever another node lacks the item.

## What else could hold a payment up for ever

An item whose fate is pruned blocks its name, so the call issues none while no relay is ready, or by a clock that is a whole life off.
It still can't save a payer that is cut off for 33 minutes just after it has issued. Recording "not sent yet" would be no help, since a kill can come between the send and the record.

The call stops if every relay rejected an item at every try, once that item is `never`. Otherwise a declined payment would be signed for ever. Refusals for load, `fee_too_low` among them, never stop it.

Signed orders were built on this call, and have [their own page](orders.md).

## What the bulk recipe lost

It used to pay the expired lines of a file while other lines' fates were forgotten. The call issues nothing while any fate of its record is forgotten.
It also made bundles smaller from run to run. The call cuts a bundle in ten as soon as a relay turns down its size or one of its items, and sends the same items again.

## On real processes

One run, with 10 relays, 4 builders and the `free` prover on four cores. Two builders were down for 180 s, and items had the default life.
Meanwhile 20 runs of the command and 4 of `pay_once.py` were killed every 5 to 45 s and started again, and `send_bulk.py` had 3,000 lines to pay.
All 24 payers issued a second item. Everything had ended 13 s after the builders' return, each payment was in the batches once, and the lines were in order.
Before the halt, the recipes of 5d0383a8 were killed with an invoice and a file of 4,000 lines unfinished. The new recipes took over their books, and paid each once.

## Wrong guesses

- The first test of two processes on one record passed with `rename` in place of `link`, since in virtual time all wrote before any read. Each now sends before the next writes.
- Python first began each new item at the wallet's first relay. An item has about nine tries, so ten liars in a row would have dropped every item.
