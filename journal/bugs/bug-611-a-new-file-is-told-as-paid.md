# Bug 611: the recipes reported success for payments that they never sent (closed)

**Found** by an independent test of the clients, on real processes. A new file with an old name, an invoice's number with other terms, and a neighbouring number above 2^63 each exited with 0 and paid nothing.

**Cause.** Neither recipe compared its input with what it had saved. SQLite turned a large invoice into a float.

**Fix.** Each run reads its whole input, and compares it with the saved items, their sender and their network too. An invoice is found by the nonce of its saved item, so the old tables need no migration. Signing is one write transaction, so two runs at once sign once.

**Tests.** examples/python/test_books.py failed without the fix, and opens tables of the old form. The first cases are now refused, refused and paid.

**Cost.** `send_bulk.py` proves one more item at each run, to learn its sender and network. It refuses a row that is repeated whole, since its rows have nonces.
