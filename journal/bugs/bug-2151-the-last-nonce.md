# Bug 2151: the documented way to get an account's last nonce gave an earlier one (closed)

**Found by** an independent check of a record of requests.

**How it showed.** A wallet sent nonces 1 and 2 to different relays. The list of its items, with a limit of 1, had nonce 1 for 36 of 80 accounts.

**Cause.** The advice was wrong. Items at different relays can be included in any order, even in different batches, so no order of the list could make it right.

**Fix.** The OpenAPI document now says to take the highest nonce of the pool and the list, and how far back to read. An item lives 120 s at most, so one that expired over 240 s before another was sent before it.

**Cost.** More than one item is read.

**Tests.** `test/cases/payments/the-last-nonce` follows the new advice on real processes, and with `--old-advice` shows the bug.
