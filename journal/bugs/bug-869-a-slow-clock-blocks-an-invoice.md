# Bug 869: one run with a slow clock blocked an invoice for good (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With a clock that was an hour slow, the recipes saved an item that every relay rejected. Every later run said that it was `pruned`, and might be included.

**Cause.** The item was older than the builders' batches from the start, so nobody could say `never`.

**Fix.** The recipes compare their clock with a ready relay's before they sign. If no relay is ready they sign all the same, as they must in an outage.

**Cost.** One request for each run.

**Test.** `test_nothing_is_signed_by_a_slow_clock`.
