# Review of fates, order and the exit queue

A reader who wrote none of this code looked for losses and wrong answers within the fault model. Each find was shown by a small deterministic test. Nothing here ran under load, or on whole processes.

## Finds

| bug | what happened |
| --- | --- |
| 460 | An item was `replicated` though the segment that it links to was only on its relay. With that relay dead, it was in no block until its last 5 s. |
| 461 | A seat's new key linked to a segment that a thief had linked to itself. So its items waited until their last call. |
| 462 | A twin's segment that waited on a dead link kept its rival out of every block. |
| [463](../bugs/bug-463-relays-return-during-a-deal.md) | Relays that returned during a deal could lose a batch's only pieces. |
| [464](../bugs/bug-464-a-slow-clock-hid-a-second-history.md) | A slow clock hid a second history from a new node. |
| [465](../bugs/bug-465-a-list-of-questions-took-174-mb.md) | One request for fates took 174 MB. |
| [466](../bugs/bug-466-the-fate-of-another-networks-item.md) | A node told the fate of another network's item. |
| [467](../bugs/bug-467-an-untraced-transport.md) | With a caller's own transport, the Go wallet said "not accepted" of an item that it had sent. |
| [468](../bugs/bug-468-slow-subscribers-kept-dropped-events.md) | Slow subscribers kept what the feed had dropped. |
| [469](../bugs/bug-469-a-tag-matched-across-two.md) | A tag matched across two others. |
| [470](../bugs/bug-470-a-bundle-under-a-replaced-raise.md) | A bundle that was taken under a replaced raise stopped its relay for good. |

## Attacks that failed

| attack | test |
| --- | --- |
| The index through power cuts, discarded and replaced batches, saves and forced compactions, in random order | 60 seeds of 60 steps, and 1,934 lookups of whole batches. It was not kept. |
| A builder that fetches ahead is offered a whole other branch with good commits, and has part of that on its disk | `TestFetchingAheadServesNothingOfAnotherBranch` |
| Each byte of a sealed secret's envelope, and each field of a search and a denial, is changed | `TestNoByteOfASealedSecretCanBeChanged`, `TestADenialsTagCoversEveryFieldThatBearsOnIt` |
| A relay restarts with a bundle above the first ceiling, and has forgotten the raise | `TestABundleAboveTheFirstCeilingOutlivesARestartThatForgetsTheRaise` |

These were only read, and showed nothing: the quorums for fates and 404s, pruning and holes, wrong expiries, sifts, the exit queue and its lease, bequests, the limits that follow a raise,
fees, the Python wallet, the proxies' retries, the stream's cursors, the builder's reserves, deputies, HTTP/2 and quotas.
`no_exit_queue` is in the network's ID, and voters check links whatever their `ordered` is, so neither can fork a network.

Not tried: a reorg of an announcement.

## Read, and left

- After a lost batch, `Ledger.Had` is true of every older name, and stays so if the batch turns up. So order also gives way for pending segments that the lost batch never had.
- A hostile relay's segments that link to nothing stay in every pool for 120 s. What a hostile tenth costs in memory that way was not measured.

## Wrong guesses

- That a builder's backlog, which comes youngest first, would show bug 460. In a small network the relay's export brought both segments at once. It took a hostile builder that passes on only the second.
- That a restart would clear a new node's stop for two histories. The evidence is on its disk.
- That a panic in the first test of a forgotten raise was the relay's. The stage, unlike a node, does not tell its prover of an amendment.
