# Bug 861: the Python client held an answer of any size (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** A server that answered 503 with 1.5 GB took the client to 3 GB.

**Cause.** It had no bound.

**Fix.** It has Go's: 64 KiB for an error, and 1 GiB for a success.

**Cost.** None.

**Test.** `test_an_endless_error_is_not_held`.
