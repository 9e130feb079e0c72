# Bug 2142: several orders were told as paid by one item (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** Three equal orders with one stated nonce started an hour apart. All were told as `paid`, and the chain had one. Of 240 from parallel signers, it had 231.

**Cause.** An item shows nothing of its order's term. Equal orders whose starts or deadlines differ by a multiple of 100 s have the same items.

**Fix.** `sign` gives each order that states its nonce its own milliseconds within a step, by files that only one signer can make. It moves the term back to get them. Since [bug 2333](bug-2333-one-sign-command-makes-two-orders.md), a stated `--start` is refused in place of being moved. A payer notes which order an included item has paid, and tells any other as `invalid`. Go's `SignOrder` draws a nonce, and Python dates equal orders apart.

**Cost.** A small file for each paid order, and one for each signed order with a stated nonce. Signers that state one nonce and share no folder can still make such orders. Payers that share no folder either can't notice, since nothing in the item differs.

**Tests.** `TestEqualOrdersThatStateOneNonceShareNoItem`, `TestOneItemIsToldAsPayingOneOrder`, and `test_equal_orders_of_one_millisecond_that_state_one_nonce_differ`.
