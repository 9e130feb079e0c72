# One signature for 7 days, and wallets with any prover

**The problem.** A signature lived for 120 s. In a halt of 300 s, 159 of 216 payments went back to their signers, and a cold wallet could not pay at all.
And with any prover but the stand-in, `NewWallet`, `verify.New` and the commands refused to work. [docs/paying.md](../docs/paying.md#one-signature-for-up-to-7-days) has the product.

The signature is a private input of the item's proof, so the relation can let one signature cover many expiries. Nodes check and send what they did before. Raising the longest life to 600 s was tried earlier, and lost: a halt of 300 s broke the bound on rows.

## Which items an order has

| option | |
| --- | --- |
| any expiry up to the deadline, with the record of [the call that pays](paying.md) | The first trial: 300 of 300 through a halt. But a copy of the order on a second machine, or a restored disk, pays again, and an order is a file that is made to be copied. |
| nodes refuse a used nonce | They would have to remember 7 days of items, 12 billion at the rated load. Left to execution, as in the rollup. |
| **expiries every 100 s from the start, in the relation** | Chosen. An order has at most 6,048 items, which any holder can list. A wallet sends one only when all earlier ones have ended, so payers need share nothing. |

The steps count from the start, and not from the deadline, so that an order which is paid at once gets a whole life. A wallet that comes in the last 3 s of an item waits for its `never`.
An order's line has its ID. Otherwise a flipped bit makes an order of other items, and the wallet truly finds that none was paid.

## Older than the batches

A new order from a safe and a paid order on a restored disk look the same once the nodes have pruned. No design can pay the first and refuse the second unaided.

| option | |
| --- | --- |
| trust an empty record | The cold wallet needs no flag, and a restored disk pays twice. |
| a flag, `--unsent` | A script has it for good, so the same. |
| **the caller's word, with a time** | Chosen. The word covers only items that had expired by then. The same command, run again on an empty disk a day later, stops. The nodes are still asked about all that they know, and the record overrules the word. |

**Its price:** an order that is first submitted over 17 minutes after its start is not paid without that word, or a node that keeps every batch.

## A wrong guess: `never` comes for every expiry

Against a model of the chain, the strict rule passed a halt of 3 days. Against whole nodes in virtual time it passed only if their machines stayed up. After a reboot the builders [close no expiry of the outage](bugs/bug-13-all-clocks-ahead.md) for as long as it lasted.

| rule for an item that the record lacks | after 3 days, on an idle chain |
| --- | --- |
| wait for `never` | by reading, 3 days behind for good |
| pass it if the node says `never` of a later item | not paid in 15 minutes: with no item to bear the date out, no later expiry is closed either |
| **pass it if it is `unseen` at a node whose newest final batch is dated after it** | paid after 11 min 50 s, which is the chain's own wait for its first block. Chosen. The date was at first the status's, which [paid twice behind a balancer](bugs/bug-1880-an-order-paid-twice-behind-a-balancer.md). The fate now says `missed` |

With machines that stayed up it was 6 to 8 s. The chosen rule is wrong only if a quorum's clocks and the wallet's are all ahead, the dates later fall back, and another payer with other records had that item on its way. An item in the record still needs its `never`.

## Many orders, and phones

Concurrent calls of one wallet share rounds, 100 ms apart, for bundles, polls and statuses. So the command, the service and a Go program have one implementation. A bundle that is turned down is cut in ten.
With a prover that takes 10 s, a queue of over 100 s at first had it prove only items that had expired. An order now leaves the queue when its item dies.
**Open:** after a halt each order asks about every step of it. By arithmetic, 1,000 orders and 3 days take 7 minutes at relays, and above 7,000 order-days the nodes prune first, which stops the rest as `unvouched`. A list of the batches' dates would let a wallet skip a halt.
Python runs the command or calls the service, so that the rule above is written once. The price is that its own HTTP clients don't reach the command.
The service keeps no order on its disk, since an order is a secret. A phone posts it again after a restart.

## Other provers

A sender is an `item.Signer`, and its key is bytes that only the prover reads. Commands run a `--signer` program once and speak lines to it. A `Sign` call at the prover's socket would have put the key beside the prover, and a second built-in scheme would have served one more chain.
`verify` can't read another engine's commit. It goes by the builders' attestation, which needs no checkpoint since such a roster is fixed. A prover that fails makes a file unknown, and not false.

## On real processes

`.ci/run orders`, before and after the mends below: 4 relays, and two of 4 builders killed for 10 minutes. Four commands and a service were killed every 5 to 45 s, and one of them lost its records each time.
All 300 orders were in the batches once, and the 20 whose deadline fell in the halt lapsed. Every payer had ended 8.4 s and 9.3 s after the builders' return. A record from the halt's first minute then paid nothing again.

The times below are single runs, with the `rated` prover, 4 relays and 4 builders, all on four cores of a busy machine. Folding takes 6 ms of a core for each item, which is most of the last column.

| seconds until final | 1 | 1,000 | 10,000 |
| --- | --- | --- | --- |
| `sign`, offline | 0.05 | 0.17 | under 3 |
| `submit --signed` | 1.9 to 2.9 | 4.9 | 31 |
| again, with its records; with none | 0.05; 0.06 | 0.3; 0.8 | 2.4; 7.2 |
| Go, with its prover in the process; at a socket | 2.8; 2.0 | 4.8; 5.9 | 34; 34 |
| Python, by the command; by the service | 2.0; 2.0 | 4.9; 11 | 32; 95 |
| with a key and a socket: `submit --bundle --wait`; `pay_all` | 2.7; 2.1 | 4.8; 5.2 | |
| `verify` of a batch, at a socket | 0.05 | 0.05 | 0.05 |

| gap that the timing showed, at 1,000 | before | after |
| --- | --- | --- |
| Python left `wait=0` out of its query, so the service held each order's request until it was paid | 76 | 11 |
| a payer with no record proved and sent before it asked | 2.9 | 0.8 |
| `prove --bundle` proved one item at a time, at a socket. A real prover gains more, up to the number of cores | 3.7 | 2.7 |

The service still costs Python a request or three for each order. A path for many orders at once was not built, since the command serves those.
