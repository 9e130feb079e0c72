# Bug 930: the Python client quoted the start of a password (closed)

**Found by** [an independent test](../reviews/review-of-disks-clocks-and-recipes.md) of the clients.

**How it showed.** With the address `me:4711/x@relay`, errors named the node `me:4711`. The client also dialled that host, with the rest of the password as its path.

**Cause.** HTTPX ends the host at the first `/`, `?` or `#`. The Go client refuses an address with `@` after that point, and the Python client did not.

**Fix.** `Node` raises `httpx.InvalidURL` for such an address, and quotes only what follows the last `@`.

**Cost.** An `@` in an address's path must be written `%40`, as in Go.

**Test.** `test_nor_a_password_that_is_not_escaped` failed before, in all 12 cases.

**A backslash** did the same with HTTPX 0.23.3, as [a later test](../reviews/review-of-first-clocks-turns-and-restores.md) found. `Node` now escapes it, so such a password works. `test_a_backslash_is_part_of_the_password` failed before.
