# Bug 2147: one question got a final `never`, and then a final `included` (closed)

**Found by** a review of the open bugs, on real processes. The outside check later met it under load.

**How it showed.** A builder was asked about an ID with a wrong expiry, and said `never`. The item was then sent, and included.

**Cause.** An ID is a hash, so an item that no node has seen could have any expiry. Bugs 475, 616 and 768 each widened the search, which can't end that.

**Fix.** A node says `never` or `missed` only to a question with the item's bytes. An ID gets `unseen`, with `needs_body`. The clients send every item's bytes, and take no older node's `never` of an ID. `submit` prints the bytes before it sends. The outside check asks both ways, and fails any `never` of an ID.

**Cost.** A question has 214 to 1,024 hexadecimal digits in place of about 100 bytes. Wallets of f4aad09f send one body in a request, so they can stay undecided about lists and orders.

**Tests.** `TestAnIDIsNotToldNever`. `test/cases/payments/older-wallets` runs the command and the Python client of f4aad09f against real nodes.
