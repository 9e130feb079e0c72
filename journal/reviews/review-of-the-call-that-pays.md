# Review of the call that pays, the defaults and the follower

The reviewer is a model that wrote none of that work. All runs were on real processes, with the `free` prover on four cores. Each payment had its own amount, and was counted in the batches.
Liars were proxies in front of real nodes. They said `never`, `included`, `pending` or `pruned` of everything, and dropped or passed on the items to suit.

## What broke

| bug | |
| --- | --- |
| [1210](../bugs/bug-1210-two-names-one-item.md) | 240 payments with one stated nonce were told as paid, and 222 were. `prove` lost such payments too, which 5d0383a8 did not. |
| [1211](../bugs/bug-1211-the-call-that-pays-misreports.md) | The call said "not paid" after another process had paid, and in Python after the disk had filled. The command took some pairs of names for one. |
| [1212](../bugs/bug-1212-the-follower-begins-with-a-gap.md) | The follower missed a payment before its stream opened, with no chain or with too high an `--after`. |

Three things are now documented, and not changed:

- **Separate commands with no nonce lose their order within a batch.** Sixteen runs of `submit`, one after another, were in order with 5d0383a8, and are now shuffled. Only an order by nonces was promised. A nonce that begins with the time would mend that, but leaves 21 random bits, and so a chance of losing a payment.
- **One liar under two host names counts twice.** On ten seats, `127.0.0.1` and `localhost` made the call say "not paid" of an included item. A liar can give each name another status, so no check would hold.
- **The command does not read `payments.db`.** It paid an invoice that the recipe of 5d0383a8 had paid.

## What held

| run | result |
| --- | --- |
| 10 relays and 4 builders for 170 s, before and after the fixes. Three payers for each name, of the command and Python, with lists of 20 lines too. A lying relay, a lying builder, and proxies that resend or drop answers. Two halts of 20 s or more, with lives of 8 s. Two relays and a builder were wiped. | 989 and 979 payers were killed. 489 and 522 items, each once, and every "paid" named the right item and batch. The follower missed and repeated none. |
| 8 and 20 relays, with as many liars as allowed | Each payment once. With too few honest nodes, it stayed undecided. One `--relay` fails at once on both, and says what to give. On the devnet it pays. |
| A builder with `--keep-batches 1`, and payers that came back after 19 minutes | The command and Python said that the fate was forgotten, and issued nothing. |
| Books of 5d0383a8, killed at different times: 6 invoices, and 4 files of 1,200 lines | The new recipes paid each once. The old recipes work with the new package. |
| A full disk, an interrupt, odd names and amounts; in Python, clocks from 115 s slow to 500 s fast | Nothing beyond bug 1211. |
| The follower through cuts, and a restarted and a wiped builder, with and without a chain | Each payment once. |

Go's `Wallet.Pay` ran only through the command, and with no wrong clock. No builder lied to its peers.

## Mutants of the Python code

Of 36, the tests caught 24. New tests catch 7 more: one address counted twice, two syncs left out, a page out of turn, an unescaped `%`, another network's relay, and a liar's `pending`.
Of the 5 that are left, four repeat another check or change only a liar's height. No test has a prover that makes other items than those in the record.

## The tests that were changed

| test | verdict |
| --- | --- |
| The four tests of the turns at the key file, deleted | LOOSER, without cause. Restored, with stated nonces. |
| Bug 742's test of two Go wallets, replaced by tests of the commands and Python | LOOSER for Go, with cause: `Prove` can't tell a stated 0 from none, and a stated 0 must stay. Two Go programs that give no `NewNonce` can still make one item. |
| `test_a_commit_also_syncs_its_folder`, replaced by the tests of kills | LOOSER: nothing checked the sync of the page, or of the folders above it. A new test does. |
| The tests of equal payments and of bad input, which now state nonce 0 | As strict. |
| The follower's test with no chain | Stricter: two builders, which answer as real ones do. |
| `test_books.py`, now scripted at HTTP, with new messages | As strict. Its two tests of smaller bundles follow the new rule. |
