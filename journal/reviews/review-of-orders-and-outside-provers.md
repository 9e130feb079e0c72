# Orders, outside provers and spare seats

An independent test did each job from the documents, outside the repository, with the binary, the wheel and a Go module of its own. It then read the code.
All runs were of real processes, on four busy cores. A follower that kept every batch showed what was paid.

## Found

| | now |
| --- | --- |
| [Bug 1880](../bugs/bug-1880-an-order-paid-twice-behind-a-balancer.md): behind a balancer over a lagging follower, 3 of 10 orders were paid twice | fixed |
| [Bug 1881](../bugs/bug-1881-a-wallet-makes-its-word-false.md): a word that is up to 30 s ahead could pay twice | fixed |
| After `unvouched`, the command offered a new `--unsent-until` even to a caller who had given one, as on a restored disk. Taking it pays twice | it says not to, and names the follower |
| It said "0 of 3 orders are paid" of orders that were | "known to be paid" |
| Python's `ServiceProver` wanted a key to pay an order | it needs only the URL |
| No document gave the least deadline, the type of Go's `now`, or why a phone must compare the order's ID | they do |

## Played

- **The rollup.** adopting.md ran as it stands. Three relays took one nonce at once, and it was executed once. Eight wrong signers, keys and sockets each failed within 0.1 s, with the reason. `prover check` passed 71 cases.
- **A halt of 210 s,** after the first fix, with a relay killed in it. 156 orders each had three or four payers, which were killed every 4 to 60 s: one with records, one behind the balancer, one with a clock from 90 s slow to an hour fast, and a service.
  150 were included once, before their deadlines. The six whose deadline fell in the halt lapsed. None of 546 final answers was wrong.
- **After the builders had pruned.** A copied file, and an old word on an empty disk, gave `unvouched`. A restored record gave `forgotten`, and a payer that was killed in flight did so even with a false word. With a follower that kept every batch, each found its payment, despite a false word.
  **A false word with no record and no such follower paid again,** as the manual says.
- **What nodes get.** An order's signature was on no node's disk and in no record. `/submit` refused it, and `/pay` refused an item's. Nothing can be shown of a real prover, since both here can be forged.
- **Older programs.** The Go examples and the rollup of 5d0383a8 build, and the rollup's test passes. The changed defaults and `Signed.Key` are in the changelog. Python's signatures were only compared.
- **Spare seats.** 8 relays among 4,000 seats in 16 shards grew to 24 by three requests, at 40 orders a second, with two relays killed and two builders wiped. All 28 nodes were ready, all 2,640 orders were paid once, and the builders and the follower agreed on every tenth batch.
- **The upgrade** of such a network from 5d0383a8, where 3 relays of 8 had a builder, kept every batch. With all builders put back on copies and those three relays down, the other five made a majority of the new jury, but were blank. So the builders waited, and signed nothing.

| seconds until final, one run each | 1 | 1,000 |
| --- | --- | --- |
| `sign`, with Ed25519 | 0.08 | 0.2 |
| the command, at the rollup's socket: with a key; an order | 1.8; 2.7 for three, with the stand-in | 4.9; 6.8 |
| Go, at that socket: with a key; an order | 1.9; 2.0 | not timed; 6.1 |
| Python, at that socket: with a key; an order | 2.6; 1.9 | 6.0; 5.9 |
| Python, by the service, with the `free` prover | 1.2 | 7.6 |

## A cold wallet

An order that is first submitted after the batches are gone always stops with `unvouched`, and the message says what to do. That is clear. But it teaches the operator to answer with a new time, which is the one mistake that pays twice.
It is safe with a follower that keeps every batch, or with execution that refuses a used nonce. The manual now recommends the follower.

## Tests that were changed

| | verdict |
| --- | --- |
| `client/truth_test.go`, `cmd/tidewater/turn_linux_test.go` | As strict: a renamed call, and a moved field. |
| `examples/rollup/rollup_test.go` | Stricter: the same checks with its own prover and senders, and a new test. |
| "an item signed by one who is not its sender" | As strict: the signature is still valid, and the key is still not the sender's. |

## Not tried

A halt of days or a restart of machines on real processes, hostile builders beside an order, a real prover, and a network of 100 relays.
By reading, one upgrade could miss a final batch: relays that had no builder are behind and not blank, the old jury is down, and the builders start on old disks that don't show it. The upgrade's steps rule out the last.
